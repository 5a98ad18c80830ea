# A healthy node refused pipelined writes that each need a commit

- ID: clients-12, server-7
- State: fixed
- Found by: two independent model testers
- Test: `short_pipeline_that_needs_a_commit_for_each_write_may_outlast_write_timeout` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

Half of 60 `SET`, `WAIT` pairs, or of endpoint writes with large replies, got `UNAVAILABLE`.

## Cause

Replies renewed the deadline only behind 32 KiB of input.

## Fix

A reply that the client has acknowledged renews it too, while replies come less than 1 s apart and none is `INDETERMINATE`.

## Cost

A connection with waiting writes reads `TCP_INFO` up to every 100 ms.
