# Forwarded commands take a node over `client_buffer_limit`

- State: fixed
- Found by: the simulation
- Test: `pipelines_stay_within_small_client_buffers` and `reads_of_many_slots_stay_within_the_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

With a limit of 2 MiB, `client_buffer_bytes` exceeds 1.2 times the limit plus one command for each connection. In seed 150, pipelines of 30 kB values take it to at least 3.2 MB.
Twenty connections that each write 1,000 keys and read them with `MGET` also exceed that bound, without a fault. No reply is wrong.

## Cause

From reading the code: forwarded replies, and the parts of a command on several slots, are counted only after their allocation.

## Fix

A command reserves credit for its reply before it is forwarded, and a command on many slots waits for the memory of its parts (F8). See [the pipeline](../pipeline-order.md).
