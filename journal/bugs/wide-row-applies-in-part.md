# A refused wide row was applied in part

- ID: test-tools-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `refused_wide_row_changes_nothing` in `crates/tierkv/tests/process/bulk/wide_rows.rs`

## Symptom

100,000 fields were stored, although the row was reported as bad.

## Cause

The row was split into commands that failed separately.

## Fix

Each imported row is one command, and applies fully or not at all.

## Cost

None
