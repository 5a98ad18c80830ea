# Two overlapping exports both exited 0, and their result could not be imported

- ID: 0.3/leads-13
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `replaced_run_fails_and_changes_no_file_of_its_successor` in `crates/tierkv-bulk/src/export_run.rs`

## Symptom

A second export to the same `s3://` prefix started while the first was slow. The import then said "its checksum does not match".

## Cause

The second took the first for an unfinished export. Each then replaced the other's objects, which it took for damaged uploads of its own.

## Fix

Each run has a token file, which a later run deletes. A run checks its token after each upload and around the manifest's; without it, the run deletes that file and fails. The later run's files have its ID in their names.

## Cost

One listing for each file. If the replaced run is killed during an upload, its file can remain; the import then names it as unlisted.
