# An export that another program had saved again was imported as a table

- ID: test-tools-8
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_that_another_program_saved_is_not_taken_for_a_table` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

Rows became hashes of the export's columns, with deleted fields inside.

## Cause

Only the file metadata identified an export.

## Fix

A Parquet file with an export's columns counts as an unverified export.

## Cost

None
