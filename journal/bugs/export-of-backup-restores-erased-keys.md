# An export of a bucket backup restored erased keys

- ID: bulk-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_of_a_backup_is_refused` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

The import of such an export exited 0, and keys that were erased after the backup were readable.

## Cause

The export's source time is the current time, and the backup has the cluster's ID.

## Fix

Import refuses an export from another bucket, prefix or endpoint than the nodes use.
The manifest and `INFO server` name the location. Deriving the source time from the last commit was rejected, because an idle namespace would then lose rewritten keys.

## Cost

An export without a recorded location, or through another spelling of the endpoint, needs `--accept-lost-deletes`.
