# A bulk import of an export beside another source restored deleted and erased keys

- ID: y-tools-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `source_beside_a_newer_export_restores_no_deleted_key_or_field` in `crates/tierkv/tests/process/bulk/deletes.rs`, and `export_of_a_copy_with_writes_of_its_own_is_refused` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

`import old.csv new-export --bulk --replace --source-time ...` restored all 40 keys of the CSV file that had been deleted or erased before the export, and exited with status 0. No release has this bug.

## Cause

The [fix of v-operator-3](restore-drops-rewritten-rows.md) ignores the deletes that an export includes. An ingest has one batch for all rows of a namespace, so it also ignored them for the rows of tables, and of exports of another cluster or of a diverged copy.
An import without `--bulk` names the batch in each row.

## Fix

The importer names a branch only if every input file is an export of the cluster that includes the batch. Otherwise every delete since the source time applies, and a dropped row or field makes the exit status 1.

## Cost

Beside another source, `--bulk` drops the export's rows that were deleted and written again since the source time, and its status is 1 even if every dropped row is still deleted. Separate commands are exact.
