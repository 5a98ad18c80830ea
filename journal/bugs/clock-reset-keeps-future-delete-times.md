# After `--reset-clock`, a restore dropped keys that were deleted and written again

- ID: erasure-6
- State: fixed
- Found by: a lead of an independent model tester of the operator's tools
- Test: `clock_reset_lowers_the_time_of_a_flushed_entry` in `crates/tierkv-admin/tests/admin/ledger_times.rs`

## Symptom

A delete from the time of the wrong clock applied to every source until that future time.

## Cause

The repair lowered the times in the manifest, but not those in the ledger's entries.

## Fix

Its merge limits them to the time of the repair plus the tolerated lead of a clock.

## Cost

None
