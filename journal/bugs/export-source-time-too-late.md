# An export from a machine with a fast clock restored erased keys

- ID: bulk-14
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `source_time_of_a_fast_clock_precedes_the_first_read` in `crates/tierkv-bulk/src/export.rs`

## Symptom

Keys that were erased just after the export's start returned.

## Cause

The source time was limited by the end of the store's `Date` second.

## Fix

An export's source time is no later than a date that the store sent before the first read.
It waits one second for that date. Rounding down without the wait would drop keys that were rewritten just before the export.

## Cost

One second for each export.
