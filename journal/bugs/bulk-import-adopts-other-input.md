# A bulk import of other data adopted the ingests of an interrupted one

- ID: test-restore-2
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `bulk_import_without_known_input_does_not_resume` in `crates/tierkv/tests/process/bulk/resuming.rs`; `ttl_of_a_bulk_import_starts_after_its_input_has_arrived` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Writes from before its start won over its rows, with status 0. `--ttl` also counted from before the download. No release had this bug.

## Cause

The state was saved before the input was known, and equal paths counted as the same input.

## Fix

A bulk import that had not verified its input does not resume, and `--ttl` counts from the verification.

## Cost

After such a kill, the state file must be deleted.
