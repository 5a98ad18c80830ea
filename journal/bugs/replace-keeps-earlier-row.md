# With `--replace`, an earlier row won if all fields of the last were deleted

- ID: test-tools-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `row_whose_fields_are_all_deleted_still_replaces_its_key` in `crates/tierkv/tests/process/bulk/deletes.rs`

## Symptom

Fields that the last row lacked stayed, with status 0.

## Cause

The row was dropped before it had replaced the key.

## Fix

A replacing row whose fields were all deleted removes its key, and counts as imported.

## Cost

`IMPORT REPLACE` then replies with the number of dropped fields instead of -1.
