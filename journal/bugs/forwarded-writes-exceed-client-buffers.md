# Forwarded writes take their owner over `client_buffer_limit`

- ID: 0.3/request-path-3
- State: fixed
- Found by: the simulation, after another change had altered its seeds
- Test: `pipelines_stay_within_small_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

With a limit of 2 MiB, pipelines of small writes took a node to 2.7 MB in seed 3.

## Cause

A trace of the reservations showed two streams that grew by 730 kB after the buffers were full. A stream applied a connection's limit on reads, but not that on unanswered commands.

## Fix

While the client buffers are exhausted, a stream starts a write only below that limit. As on a connection, a late write may exceed it.

## Cost

In that state, a forwarded pipeline commits 32 writes at a time until they are late.
