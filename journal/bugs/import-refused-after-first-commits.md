# An export below one namespace's floor batch was refused after other namespaces had its rows

- ID: f-tools-5
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `export_below_the_floor_batch_of_one_namespace_is_refused_before_any_write` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

`import --bulk` failed with most rows committed. It then failed again, also with `--accept-lost-deletes`, because its open ingests lacked that option. No release had this bug.

## Cause

Each namespace checked [the export's last batch](export-of-backup-outlasts-ledger.md) only when it received rows.

## Fix

Both kinds of import check every namespace before their first write.

## Cost

A bulk import of an export reads each manifest once more.
