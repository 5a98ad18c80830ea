# Text keys such as `42.0` passed in Parquet and JSON Lines

- ID: test-tools-9
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `text_key_in_floating_point_notation_is_refused_in_typed_formats` in `crates/tierkv/tests/process/bulk/text_files.rs`

## Symptom

`ERASE 42` missed the row.

## Cause

Only CSV and TSV text was checked.

## Fix

Ambiguous text keys are bad rows in every format.

## Cost

None
