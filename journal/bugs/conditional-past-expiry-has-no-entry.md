# `SET XX` with a past expiry time added no ledger entry for an absent key

- ID: leads-24
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `every_key_deletion_drops_the_row_of_an_earlier_source` and `every_field_deletion_drops_the_field_of_an_earlier_source` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

After `SET key value XX PXAT 1`, an import wrote the key, although the command deletes it where it exists.

## Cause

A failed condition ended the command before it considered the expiry time.

## Fix

`SET` with `XX` or `IFEQ` records the deletion of an absent key, as `EXPIRE 0` does. `HSETEX` with `XX` or `FXX` had the same fault, and records its absent fields.

## Cost

None
