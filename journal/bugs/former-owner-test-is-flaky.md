# The test of a bulk import across a restart failed at times

- ID: tools-4
- State: fixed
- Found by: a model developer
- Test: `bulk_import_fails_if_a_former_owner_took_writes_since_its_start` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

The test failed now and then. With a delay of 10 s added to its pause, it failed in 10 of 10 runs.

## Cause

It stopped the importer before `main`. A process that is over 10 s old at `main` [counts as started only then](bulk-import-replaces-early-writes.md), so after a slow restart the write preceded the import.

## Fix

The test stops the importer once that has locked its state file. It then passed 10 of 10 runs with the delay.

## Cost

None
