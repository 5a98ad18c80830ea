# A paused repair, promotion or pass uploaded erased rows after `complete`

- ID: 0.3/backup-14, 0.3/backup-15, 0.3/backup-16
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `paused_promotion_uploads_no_rows_that_the_promoted_cluster_has_erased` and `paused_repair_uploads_no_table_that_an_erasure_has_deleted` in `tests/simulation/tests/simulation/backups/late_uploads.rs`; `backup_that_was_paused_while_the_deadline_fell_uploads_no_erased_data` in `crates/tierkv/tests/process/backup.rs`

## Symptom

`repair --from-backup` and `promote` were paused and repeated, and the first process later stored an erased row. So did a pass that was paused while `erasure_deadline` was lowered.

## Cause

Only a pass had an upload lease, whose duration came from the deadline at its start. Single conditional uploads bypassed it.

## Fix

All three upload under a constant lease of 5 s, which erasure waits for (Z7). It also gates single uploads.

## Cost

Two reads of a head every 2.5 s for each namespace that is being copied. Tools of 0.3.0 keep the bug.
