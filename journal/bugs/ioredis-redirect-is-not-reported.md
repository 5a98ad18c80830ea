# A node that had just returned redirected ioredis writes without the order check

- ID: z-clients-5
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With pauses and restarts of 0.8 s, the `SET` of 3 of 120,297 pipelines undid its `DEL`.

## Cause

The [order check](ioredis-splits-pipeline-after-crash.md) needs a report from each node that redirects a write. A node sent it only if it had seen a peer fail, which the paused or restarted node had not.

## Fix

For two minutes after it has seen a failure, has been declared failed, or has started after a crash, a node checks and reports the writes of ioredis.

## Cost

In that time the check's `UNAVAILABLE` also reaches writes that this node has redirected.
