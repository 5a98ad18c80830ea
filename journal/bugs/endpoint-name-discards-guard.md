# The check for a test copy misjudges a renamed endpoint, and a pause of the peers

- ID: 0.3/guard-check-5, 0.3/guard-check-6
- State: open
- Found by: an independent model tester
- Test: the expected failures in `tests/known_bugs/test_guard_discards.py`

## Symptom

- One of three nodes was paused, and the bucket copied. The other two restarted under another name of the same endpoint, and deleted 40 keys. After a restore in place, they started under the former name, and served all 40.
- A node returned from a test copy while the older peers paused for 5 s. It kept the test's commits, and every key became `UNAVAILABLE`.

## Cause

[A node discards its commits](older-peer-discards-guard.md) if it last ran at another location, and an older process answers a challenge. A location is a name, and the copy records only those from before it was taken. In the second case, the challenge timed out.

## Fix

None was built. Never discarding the commits would close the first case, but every directory that has served a test copy would then [stop the original](rollback-guard-shared-with-copy.md). A longer wait for the challenge would narrow the second.

## Cost

None
