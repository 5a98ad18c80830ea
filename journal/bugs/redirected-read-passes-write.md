# With `scaleReads`, an ioredis pipeline read a value after its `DEL`

- ID: leads-19
- State: fixed
- Found by: an independent model tester that followed earlier leads
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

In a rolling restart, the `GET` behind a `DEL` returned the deleted value.

## Cause

After `MOVED`, ioredis resends each command alone: the `DEL` to the cluster port, and the `GET` to the replica port.

## Fix

On a node with `replica_listen`, ioredis and GLIDE get `UNAVAILABLE` for a read behind a redirected write of its slot.

## Cost

With `replica_listen`, such pipelines see an error in a rolling restart.
