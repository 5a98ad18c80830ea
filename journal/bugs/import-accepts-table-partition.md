# A Delta Lake partition was imported with its removed files

- ID: leads-20
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `part_of_a_table_with_a_transaction_log_is_refused` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

A deleted row returned, with status 0.

## Cause

Only entries below the path were checked for a transaction log.

## Fix

`import` also refuses a partition or file of a Delta Lake, Hudi or Iceberg table.
If the credentials may not list an enclosing S3 prefix, the import proceeds, because credentials for one prefix are common.

## Cost

A few listings for each S3 source.
