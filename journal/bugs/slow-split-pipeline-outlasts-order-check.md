# A split redis-py pipeline that is slow to send can undo its `DEL`

- ID: x-clients-5, x-clients-7
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Two threads shared a cluster client on a link of 50 Mbit/s while a node joined. After 3 of 4 pipelines of 45 MB the deleted key existed. With 10 MB, each got `UNAVAILABLE`.
With 18 MB, the key existed in 5 of 5 runs if the new node stopped again during the send.

## Cause

redis-py sends to one node after the other. The [order check](shared-redis-py-splits-pipeline.md) counts a direct write for only 5 s before a redirect, and only within one ownership.

## Fix

A window of 60 s was built and rejected. It covered the pipeline of 8 s, but refused a pipeline that was not split, 6 s after a direct write of its key. Any window only moves the limit.
If the slot returns to its former owner, no fix exists: the `SET` is not redirected, and equals a new write after the `DEL`.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
