# `ONCE` recorded a transient refusal, so no retry applied

- ID: 0.3/values-4, 0.3/history-6, 0.3/clients-1
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/request_records.rs`, and `refusal_that_release_0_3_0_recorded_counts_as_absent` in `crates/tierkv-engine/tests/engine/requests.rs`

## Symptom

While the client buffers were full, a script or pop under `ONCE` got `OOM`. Every retry got `OOM` too, and after erasure had removed the reply, "already ran". A script that called `TIME` during a clock dispute was recorded as failed.

## Cause

The evaluator wrote these refusals as the reply, and the engine records every reply.

## Fix

Full client buffers, a disputed `TIME` and a failure to map the interpreter's memory now refuse the request, which leaves no record. The refusal follows the lookup of the record, so a repeat of an applied request still gets its reply. `pcall` no longer hides a disputed `TIME`.

A stored record with exactly that `OOM` counts as absent, and compaction drops it instead of its reply. Two kinds of record from 0.3.0 cannot be recognized: one whose reply is already erased, and that of a script which failed in `TIME`.

## Cost

During a clock dispute, a script fails even if it calls `TIME` through `pcall`.
