# After a crash or a pause, the `SET` of an ioredis pipeline undid its `DEL`

- ID: x-clients-3, x-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: `ioredis_pipeline_that_is_split_fails_only_after_a_crash` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

With a restart 0.1 s after a kill, 39 of 43,503 pipelines restored their key. With pauses of 1 s, 70 of 63,769 did. No pipeline failed.

## Cause

After a redirect, ioredis resends each command by itself, and after a closed connection to a random node. A starting node refuses connections, and rule A1 closes them.
The order check did not cover ioredis.

## Fix

For two minutes after a crash, its writes are checked like those of GLIDE.

## Cost

In that time a redirected write gets `UNAVAILABLE` if another write of its key went to a different node within 5 s.
