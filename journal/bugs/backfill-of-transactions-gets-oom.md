# A backfill of small transactions gets `OOM` instead of being slowed

- ID: 0.3/last-check-4
- State: fixed; it was a side effect of [the limit on transactions](open-transactions-exceed-memory-limit.md)
- Found by: an independent model tester
- Test: `backfill_of_transactions_that_fills_the_client_buffers_fails_no_write` and `idle_transactions_beyond_the_client_buffers_fail_at_exec` in `crates/tierkv-server/tests/server/flow_control.rs`

## Symptom

24 clients pipelined transactions of one 20 KB value to nodes of 512 MiB, and 7% were refused with `OOM`.

## Cause

A transaction above 4 KiB was refused while the client buffers were full, and such pipelines fill them.

## Fix

A transaction of up to 64 KiB is queued in that state, as in 0.3.0. The limit applies only when its connection has no further input: such transactions share an eighth of `client_buffer_limit`. Beyond that, their commands are dropped, and `EXEC` gets `OOM`.

## Cost

Idle transactions can take the client buffers an eighth above their limit.
