# The 0.1.0 importer accepted a new export, and restored erased keys

- ID: bulk-11
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_has_a_version_that_importers_without_the_ledger_refuse` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

Erased keys returned, with status 0.

## Cause

Exports still had version 1, and that importer ignores the ledger.

## Fix

Exports have version 2, which earlier importers refuse.

## Cost

The version in the file metadata.
