# The backup of a moved cluster named the former bucket

- ID: 0.3/leads-1, 0.3/leads-8, 0.3/backup-11
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `moved_cluster_starts_a_new_backup_that_names_its_bucket` in `crates/tierkv/tests/process/backup/sources.rs`

## Symptom

After a move to another bucket, `promote --cutover` copied the former bucket and reported every write. After a promotion, receipts waited for the wrong bucket, and completed while the real one held the value.

## Cause

The backup kept its first source, also if only the record of an aborted backup was left. Nothing compared that with the bucket in use.

## Fix

Rule Z9 refuses the moved cluster, which starts a new backup, and `status` says so. A leftover record of another source is refused too. Renewing the source at a start was rejected: a test copy would take the backup over.

## Cost

A moved cluster copies all its data again. Its deletes get `INDETERMINATE` until `--forget`.
