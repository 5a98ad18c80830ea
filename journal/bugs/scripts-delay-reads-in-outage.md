# In an outage, read-only scripts failed on cached keys, and delayed other reads

- ID: 0.3/history-7, 0.3/history-8, 0.3/history-9
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/read_only_scripts.rs`, and the three tests of scripts in `tests/known_bugs/test_outages.py`

## Symptom

While the store hung:

- `EVAL_RO` of a cached key got `UNAVAILABLE` if any client's write of that key was queued. `GET` succeeded.
- Four such scripts delayed the error of an earlier cold `GET` in their pipeline from 1.5 s to 12 s.
- Four `EVALSHA_RO` of a script that the entry node had not fetched delayed it to 6 s.

## Cause

`EVAL_RO` ran in the write queue, with `write_timeout` from its own start, and the plain reads of its batch waited for it. Each call repeated a failed fetch of the script with a new timeout.

## Fix

A read-only script runs on a read of the published state, with the deadlines of other reads (U6). A failed fetch of a script answers every call that had arrived by then.

## Cost

A later command of the same connection and slot waits for a script that loads rows, because that script may still read any key of the slot. A write was ordered behind it before, too.
A script behind an unanswered write of its connection still runs in the write queue. [A plain read](reads-wait-for-cold-scripts.md) no longer waits.
