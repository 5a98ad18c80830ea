# In a failover, a resent `SET` of a shared redis-py client can undo its `DEL`

- ID: v-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Threads shared a cluster client, and a node was paused. In 3 of 8 runs, 1 to 27 of 360 deleted keys existed, and no call failed.

## Cause

Another thread [updates the slot map within the pipeline](shared-redis-py-splits-pipeline.md). The `SET` goes to the failed node, and the `DEL` to its successor. After its timeout, redis-py resends the `SET`.
The same happens if the owner fails between a `DEL` and the resend of a redirected `SET`.

## Fix

None exists. No running node has seen the first `SET`, so the successor receives the same bytes as from a program that deletes a key and then writes it.
A client for each thread, or the endpoint, avoids it.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
