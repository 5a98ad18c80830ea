# An `INDETERMINATE` write applied after a later `FLUSHALL`

- ID: commit-5
- State: fixed
- Found by: an independent model tester of the write path
- Test: `write_that_waits_for_its_row_does_not_apply_after_a_later_clear` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

A write timed out while its row was loading. Its client sent `FLUSHALL` and got `OK`, and the key then existed.

## Cause

`Writer::clear` queued the clear, and then evaluated the requests that were already waiting.

## Fix

The clear refuses all waiting requests, also those that an ingest has paused. Queueing the clear behind them was rejected: it could then start after its own `INDETERMINATE`, and delete later writes.

## Cost

A write that waits for a load when a `FLUSHALL` starts gets `UNAVAILABLE`.
