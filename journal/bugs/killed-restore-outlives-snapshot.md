# A restore that is killed after its snapshot's expiry stays half applied

- ID: 0.3/tools2-5
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_killed_restore_can_be_repeated_after_its_snapshot_has_expired` in `tests/known_bugs/test_restores.py`

## Symptom

A restore from a short-lived scheduled snapshot was killed. Its repeat failed with "the snapshot has expired", and one namespace kept the bad values. No command claimed success.

## Cause

Each namespace removes an expired barrier once its own ingest has ended, and a restore needs the barrier in all of them.

## Fix

Not built. The repeat would have to tell a namespace that it has restored from one whose barrier expired first, which needs a record in the manifest. Keeping the barriers instead would delay erasure (K4).
