# Two imports in one directory lost or exchanged rows

- ID: bulk-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `second_import_with_the_same_state_file_is_refused` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Both exited 0, with missing rows or those of the other import.

## Cause

They shared the state file and the directory of downloaded sources.

## Fix

An import locks its state file, and a second one is refused.

## Cost

None
