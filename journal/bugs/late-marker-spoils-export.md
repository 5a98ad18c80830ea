# One late PUT made a finished export unimportable

- ID: 0.3/restore-9
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `export_with_a_manifest_is_imported_despite_a_late_marker` in `crates/tierkv/tests/process/bulk/exports.rs`, and the tests in `crates/tierkv-bulk/src/export_run.rs`

## Symptom

The store answered the PUT of `INCOMPLETE` with 500, and applied it 6 s later. The export exited 0, and its import said "holds an export that did not finish".

## Cause

The importer preferred the marker to a valid manifest. So did the next export, which would have deleted the files.

## Fix

A manifest wins over the marker in both. A run that replaces an unfinished export uses other file names, so that a late DELETE cannot remove a new file.

## Cost

An export that is killed after its manifest counts as finished, so its rerun says "not empty".
