# On a slow peer link, the reply to a forwarded write has no time limit

- ID: 0.3/core2-4
- State: open
- Found by: an independent model tester of the core
- Test: the expected failure `test_known_bug_forwarded_write_is_answered_in_time_on_a_slow_link` in `tests/known_bugs/test_connections.py`

## Symptom

An owner's responses reached the entry node at 100 kB/s. Behind another client's read of 1 MB, a small `SET` got `OK` after 9 s.

## Cause

Only the owner times a forwarded write, and its response waits behind the large one. Any input keeps the link from failing.

## Fix

Not built. The entry node may answer only once the write can no longer start (F6), so it would have to end the link and have it fenced. That makes the link's other writes `INDETERMINATE`, also on a link that is merely busy, and repeats the large read.
