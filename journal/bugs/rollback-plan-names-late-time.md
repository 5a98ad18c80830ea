# The plan of `--accept-rollback` named too late a time for repeating deletes

- ID: test-repair-1
- State: fixed
- Found by: an independent model tester of the fixes to repair
- Test: `plan_names_a_time_before_every_lost_batch` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

Keys that were erased 15 s before the printed time returned.

## Cause

The time came from the manifest's clock, which every swap advances, also while older batches are only in the stream.

## Fix

The time is that of the last batch that the repair finds in the stream, or else of the stream's creation.

## Cost

None
