# After `HDEL` of a hash's only field, an import dropped the row's other fields

- ID: leads-23
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `deletion_of_the_last_field_drops_only_that_field` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

A backfill's row was dropped whole, although only one of its fields had been deleted.

## Cause

Removing the last field deleted the key, with a ledger entry for the key.

## Fix

Every command that empties a hash writes a tombstone with only the entries of its fields. Entries that are already stored cannot be told from those of `DEL`, so they stay.

## Cost

None
