# The repair of an unpromoted backup hid one batch of its journal

- ID: 0.3/tools2-lead-3
- State: fixed
- Found by: an independent model tester of the operator's tools, by reading
- Test: `repair_of_a_backup_hides_no_batch_of_its_journal` in `tests/simulation/tests/simulation/backups/lost_writes.rs`

## Symptom

In the simulation, a pass failed after it had uploaded a log, and the backup then lost one manifest object. After a repair of the backup, its promotion undid the `FLUSHALL` that had followed the last pass.

## Cause

The repair took that log for a commit of the lost manifest, and recorded its keys as uncertain in a new batch. A promotion skips the journal's batches through the copy's last.

## Fix

A copy gets no uncertain keys. A pass deletes journal objects only after it has written both manifest objects, so either one and the journal have every delete.
