# A delete that `migrate` followed did not stick

- ID: bulk-10
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `followed_deletes_block_an_older_export_but_not_the_source` in `crates/tierkv/tests/process/bulk/migration_guards.rs`; `mirror_ignores_only_its_own_deletions` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

An export from during the migration restored keys that the source had deleted since.

## Cause

`migrate` removed keys and fields with `IMPORT`, which added no ledger entry.

## Fix

Deletes that `migrate` follows are recorded in the ledger.
`IMPORT MIRROR` marks its entries, and ignores only marked ones. A plain `DEL` was rejected, because the source could not write the key again; a higher floor, because every later import would need `--accept-lost-deletes`.

## Cost

A marked entry has one more byte, which earlier nodes ignore. Each migrated row loads its old value.
