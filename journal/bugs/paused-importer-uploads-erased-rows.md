# A paused bulk importer uploaded erased rows after their receipts were complete

- ID: test-tools-15
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `bulk_import_that_was_paused_past_its_expiry_uploads_nothing` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Orphaned objects held erased keys.

## Cause

A due retry ran before the timeout that cancels it.

## Fix

A bulk import checks the expiry of its ingests before each upload, by the monotonic and the wall clock.

## Cost

None
