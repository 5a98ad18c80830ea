# An import removed members and fields that both its source and the cluster had

- ID: 0.3/leads-7
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `import_keeps_the_fields_and_members_that_were_deleted_and_written_again` in `crates/tierkv/tests/process/bulk/collections.rs`

## Symptom

A member was removed and added again after an export. The import of that export exited 0, and the member was gone, or the whole set.

## Cause

The ledger dropped the member from the row, and the remaining row replaced the key.

## Fix

If the ledger drops a field or member, the owner loads the key and keeps its current version of that data. In a list, nothing shows where the element belongs, so the key is left.
The owner accepts no deleted data in a bulk import, so its builder omits such a row. Both cases make the exit status 1.

## Cost

A replacing row whose key has a deleted field needs a read of that key, also in the builder.
