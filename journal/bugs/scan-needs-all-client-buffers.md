# `DBSIZE` and `SCAN` got `OOM` on an idle node of 256 MiB

- ID: server-11
- State: fixed
- Found by: an independent model tester of the server
- Test: `scan_and_count_fit_into_small_client_buffers` in `crates/tierkv-server/tests/server/keyspace.rs`

## Symptom

Every call failed after `read_timeout`.

## Cause

A page reserved all client buffers, of which its own connection held a part.

## Fix

Pages shrink until they reserve at most half.

## Cost

None
