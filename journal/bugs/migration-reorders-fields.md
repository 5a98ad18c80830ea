# `migrate` reordered the fields of hashes

- ID: bulk-18
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `fields_keep_their_order` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

`HVALS` had another order than on the source.

## Cause

The fields were read into a sorted map.

## Fix

`migrate` keeps the order of a hash's fields.

## Cost

None
