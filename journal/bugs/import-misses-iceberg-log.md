# `import s3://` accepted an Iceberg table with over 1,000 manifest files

- ID: test-restore-5
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `part_of_a_table_with_a_transaction_log_is_refused` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

The table's data directory was imported.

## Cause

Only the first page of `metadata/` was listed.

## Fix

`import` lists all of an Iceberg table's metadata directory.

## Cost

None
