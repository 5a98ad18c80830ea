# After a takeover with an unreadable log, a bulk import dropped live keys

- ID: bulk-12
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `entry_that_a_takeover_flushed_applies_to_no_later_source` in `crates/tierkv-engine/tests/engine/ledger_times.rs`

## Symptom

All rewritten keys were dropped, with status 0.

## Cause

The takeover stored ledger entries without a time, which an ingest took as recent.

## Fix

A bulk import judges an entry without a time by its batch, as a plain import does.
BEGIN publishes the last batch before the cutoff, and the owner keeps its first commit time. Failing the import was rejected: an idle namespace may not be compacted for days.

## Cost

One optional manifest field. An earlier owner that drops it applies more entries, and may refuse the run.
