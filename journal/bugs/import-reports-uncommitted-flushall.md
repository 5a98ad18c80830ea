# `IMPORT` dropped a row for a `FLUSHALL` that never committed

- ID: commit-6
- State: fixed
- Found by: an independent model tester of the write path
- Test: `imports_and_ingests_do_not_report_a_clear_that_never_commits` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

In an outage, `IMPORT` answered -2 at once behind a queued `FLUSHALL`. After a crash, the old keys existed, and the row did not.

## Cause

The ledger counts a queued clear, but the reply waited only for the batches of the records that the request had read.

## Fix

Every request that writes nothing waits for a queued clear. So does the refusal of a bulk ingest, which had the same fault.

## Cost

None
