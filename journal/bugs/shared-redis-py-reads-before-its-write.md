# A read of a shared redis-py client can miss the delete before it in its pipeline

- ID: t-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

After a node joined, threads that shared a cluster client sent `DEL`s and then `GET`s. Of 64,000 `GET`s, 438 to 2,146 returned the deleted value.

## Cause

Another thread [updates the slot map within the pipeline](shared-redis-py-splits-pipeline.md), so the `GET` reaches the new owner before the redirected `DEL`.

## Fix

One was built and rejected: the owner recorded redis-py's reads like its writes, and refused a redirected write of a key that had been read within 5 s.
In one run each, the wrong reads fell from 438 to 0. But no node can tell which reads belong to the pipeline. With 20 writers and one reader, each with its own client,
one graceful stop failed 50 of 366 write pipelines, against 0 of 351. That is ordinary use, whereas the bug has a remedy: a client for each thread, or the endpoint.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
