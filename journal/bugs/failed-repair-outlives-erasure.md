# The uploads of a failed repair held erased values after `complete`

- ID: t-operator-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `erasure_removes_the_uploads_of_a_failed_repair` in `crates/tierkv-admin/tests/admin/failed_reads.rs`, and `erasure_is_pending_while_an_object_of_a_later_epoch_is_stored` in `crates/tierkv-engine/tests/engine/erasure.rs`

## Symptom

A repair failed after it had uploaded a table, and was not needed any more. A deadline after the receipts were `complete`, that table still held hundreds of erased values.

## Cause

Repair uploaded under the epoch that it was going to publish. An orphan scan ignores epochs above its owner's.

## Fix

Repair uploads under the stored manifest's epoch. Erasure stays pending while a listing shows an object of a later epoch, such as one that an earlier release has left, and the log names it.

## Cost

An operator may have to delete such an object.
