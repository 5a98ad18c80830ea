# After a rollback, a promotion mixed the rows of two histories

- ID: 0.3/tools3-1, 0.3/tools3-3
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `pass_that_is_paused_across_a_rollback_keeps_the_copy`, `pass_that_cannot_read_the_journal_after_a_rollback_keeps_the_copy` and `promotion_applies_no_row_of_another_history` in `tests/simulation/tests/simulation/backups/lost_writes.rs`; the expected failures `known_bug_promotion_applies_no_row_of_another_history_*` in that file

## Symptom

`promote` reported every acknowledged delete, and erased keys were readable:

- A pass was paused across an accepted rollback, or got corrupt downloads of the journal. Keys that were erased afterwards returned. 0.3.0 does not have this.
- The source was rolled back to before the last pass, committed some batches, and then had an `HDEL`. Its row revived a key whose erasure the backup had. After a recreated namespace, it removed an intact row.

## Cause

The pass compared the new epoch with [the journal](promotion-misorders-reused-batches.md) as it had listed it at its start, and skipped unreadable objects. The promotion recognized a repair only by a reused batch number.

## Fix

For a new epoch, the pass lists the journal again, and fails on an unreadable upload (Z2). Each section names its last 16 branches. If they give the copy's last batch another ID, that is a gap, and even `--accept-lost-deletes` applies nothing of it (Z11).

Sections of 0.3.0 have no branches, and 16 further activations with writes hide the repair.

## Cost

A section is up to 240 bytes larger. After takeovers, a pass lists the journal up to once for each namespace, and an unreadable upload blocks their copies until it is deleted.
