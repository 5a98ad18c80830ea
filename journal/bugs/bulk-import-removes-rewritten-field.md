# A bulk import removed a rewritten field whose exported version had expired

- ID: 0.3/restore-check-3
- State: fixed
- Found by: an independent model tester who checked the fixes of imports
- Test: `import_keeps_a_rewritten_field_whose_exported_ttl_has_elapsed` in `crates/tierkv/tests/process/bulk/collections.rs`

## Symptom

A field with a TTL was exported, deleted, and written again. After that TTL, `import --bulk` removed the field and exited 0.

## Cause

The importer omitted expired fields before it read the ledger.

## Fix

The builder removes them after that check.

## Cost

The temporary sort files hold those fields.
