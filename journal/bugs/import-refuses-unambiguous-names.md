# `import` refused file names whose order is clear

- ID: test-restore-7
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `row_of_the_last_file_wins_or_the_order_is_refused` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

`GUID-9` and `GUID-10` with one GUID were called ambiguous. No release had this bug.

## Cause

All names with a hexadecimal identifier, or of one length, were compared.

## Fix

Names with equal identifiers, or with different punctuation, sort by value.

## Cost

None
