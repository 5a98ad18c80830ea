# `export` failed within seconds on a throttled or slow store

- ID: bulk-15
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_outlasts_a_store_that_refuses_reads` in `crates/tierkv/tests/process/bulk/export_faults.rs`

## Symptom

It reported that too many requests were waiting.

## Cause

It read at the priority of clients, whose reads are shed, and retried without a delay.

## Fix

`export` reads at a background priority, and retries each page for two minutes.

## Cost

In one run on a loaded machine, a script with a slowed export took 55 s instead of 39 s.
