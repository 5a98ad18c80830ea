# An import resumed the state file of another build with the same version

- ID: u-operator-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `state_file_of_an_earlier_release_is_refused` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

An import resumed the state file of `0be3725`, which cuts other chunks. Its chunk count and request IDs then stood for other rows.

## Cause

The file identified its program by the package version, which is 0.2.0 in both.

## Fix

The file also holds a number for the import format.

## Cost

Finish an interrupted import of `0be3725` with that program, or delete its state file.
