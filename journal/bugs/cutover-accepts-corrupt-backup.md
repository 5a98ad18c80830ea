# A cutover accepted a corrupt backup, and retired the intact source

- ID: 0.3/backup-10
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `cutover_replaces_the_corrupt_objects_of_the_backup` and `object_that_is_corrupt_in_both_buckets_fails_the_repair_plan_and_retires_nothing` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

One bit of a table object in the backup was flipped. The cutover succeeded and advised destroying the old bucket, and every key returned `CORRUPT`.

## Cause

A pass counts an object as proven once a manifest of the backup names it, and corruption changes no ETag.

## Fix

Before it retires the source, a cutover downloads every object of the backup, and replaces the damaged ones from the source (Z8). If that fails, the nodes can start again.

## Cost

One full read of the backup, while the cluster is stopped.
