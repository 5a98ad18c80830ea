# After `FLUSHALL` and a bulk import, RAM cached no imported row

- ID: test-order-7
- State: fixed
- Found by: an independent model tester of the expiry and `FLUSHALL` fixes
- Test: `rows_that_are_ingested_after_a_clear_stay_readable` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

Without an SSD cache, rows that had just been read failed in an outage. No release had this fault.

## Cause

[An earlier fix](ingested-rows-vanish-after-flushall.md) keeps loaded rows out of RAM until a flush has covered the `FLUSHALL`, and a namespace without a write never flushes.

## Fix

In that state an ingest first queues a record without effect, so that its initial flush runs.

## Cost

One more commit and flush at the start of such an ingest.
