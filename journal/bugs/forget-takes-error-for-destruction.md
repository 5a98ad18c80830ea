# `backup --forget` took an error or delete markers for destruction

- ID: 0.3/assumptions-3, 0.3/assumptions-4
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `receipts_wait_for_a_forgotten_backup_that_cannot_be_shown_to_be_destroyed` and `backup_records_the_region_and_endpoint_of_the_environment` in `crates/tierkv/tests/process/backup/sources.rs`

## Symptom

`--forget` accepted a versioned bucket, and one that answered 301 for a wrong region. Receipts completed while that bucket held the value. A cutover could not reach a source whose region came from `AWS_REGION`.

## Cause

One empty listing, or any error, counted as destruction. The backup recorded the flags of its source, not the values in use.

## Fix

Only a missing bucket, repeated empty listings of an unversioned one, or `--destroyed` count (Z10). Otherwise the backup becomes a former bucket: deletes resume, and receipts wait. Each start of `backup` completes the source's region and endpoint. A former bucket without a recorded endpoint needs `--to-endpoint`, because a tester showed that the promoted bucket's server was asked instead.

## Cost

A lost region needs a second command before receipts complete. A backup that was unreachable keeps its open fence, so only the command's output warns against its promotion.
