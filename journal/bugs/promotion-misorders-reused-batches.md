# After a rollback or a recreation, a promotion undid later erasures and drops

- ID: 0.3/tools2-1, 0.3/tools2-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `pass_after_a_rollback_keeps_the_deletes_that_follow_it` and `promotion_refuses_a_journal_that_uses_batch_numbers_again` in `tests/simulation/tests/simulation/backups/lost_writes.rs`

## Symptom

After `repair --accept-rollback`, a failed pass and a promotion, 33 of 40 keys were readable that had been erased after the repair. After the recreation of a namespace, a promotion undid a drop, and a restore returned erased keys. Both promotions reported every acknowledged delete.

## Cause

Such a source uses batch numbers again, and the backup orders everything by them. The pass replaced the copy before it compared the journal, so the lost history's rows replaced later tombstones. That part was a regression of [that comparison](pass-deletes-uncopied-journal.md).

## Fix

A pass replaces a copy by one of another epoch only if the source has every batch of the listed journal (Z2). A journal in which a later epoch repeats a batch or drop number counts as one with a gap (Z11), so `verify` and `promote` refuse it.
At first that missed a lost drop once a pass had copied later batches (0.3/promotion-check-7); see `promotion_refuses_two_drops_with_one_number`.

Closing the fence in the repair was rejected: every delete of the cluster would fail until the operator ends the backup.

## Cost

After a takeover, a pass downloads the journal twice. After such a repair and a later delete, `promote` needs `--accept-lost-deletes`, and voids the snapshots of that namespace.
