# A restore that is killed after its snapshot's expiry stays half applied

- ID: 0.3/tools2-5, 0.3/import-check-4
- State: fixed
- Found by: an independent model tester
- Test: `tests/simulation/tests/simulation/partial_restores.rs`; `test_killed_restore_can_be_repeated_after_its_snapshot_has_expired` in `tests/known_bugs/test_restores.py`

## Symptom

A restore from a short-lived scheduled snapshot was killed. Its repeat failed with "the snapshot has expired", and one namespace kept the bad values. No command claimed success.

## Cause

Each namespace removes an expired barrier once its own ingest has ended, and a restore needs the barrier in all of them.

## Fix

Half of a restore's job ID is now a checksum of its snapshot and options, and each manifest already lists its committed jobs. So the repeat skips the namespaces that have been restored, and restores the others, whose open ingests have kept their barriers (K9).
A restore or a repeat that fails leaves those ingests open too (0.3/import-check-4), and a barrier no longer expires between the end of one ingest and the start of its replacement.

The repeat must start before those ingests expire, after `erasure_deadline / 16`. Keeping the barriers longer would delay erasure (K4).

## Cost

Such a repeat exits 1, because it cannot list the keys that the earlier run has left. After a failed restore of a scheduled snapshot, a bulk import needs `--abort-other-import` until the repeat.
