# After the restore of an incremental copy, `ERASURE` said `complete` while objects held the erased values

- ID: x-operator-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `receipt_is_pending_until_the_erased_objects_of_an_incremental_copy_are_gone` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

A backup was kept with a tool that does not mirror deletions, so it had the newest manifests beside the segments that erasure had deleted. After its restore, earlier receipts were `complete` at once, before an orphan scan removed those segments.

## Cause

`repair --accept-rollback` kept the copy's `erased_before_ms`, which is true only of the bucket that the copy was taken from.

## Fix

A rollback resets `erased_before_ms` to 0. The next owner starts an erasure cycle at once, which deletes the unnamed segments and stream logs before it raises that time.

## Cost

After a restore, all namespaces start an erasure cycle together, and every receipt is `pending` until a cycle covers it. Meanwhile the erasure lag counts from 1970, so `TierkvErasureLate` fires: with the default deadline, for the merge and at least an hour.
