# `tierkv erase` accepted key lists that a spreadsheet had changed

- ID: 0.3/tools-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `key_that_a_spreadsheet_has_changed_needs_quotes` in `crates/tierkv-bulk/src/erasure_case/key_list.rs`

## Symptom

A list had `4.11111E+15`, `42.0`, or a key between U+2068 and U+2069. The command exited 0 with a receipt, and the intended key stayed readable.

## Cause

The list lacked the import's check for floating-point notation, and both missed the directional isolates.

## Fix

Both use the same two checks.

## Cost

A key that really has such a form must be written as a JSON string.
