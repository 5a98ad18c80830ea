# A read of a shared redis-py client can miss the delete before it in its pipeline

- ID: t-clients-4
- State: open
- Found by: an independent model tester of the clients
- Test: the expected failure `redirected_delete_of_redis_py_is_refused_after_a_read_of_its_key` in `crates/tierkv-server/tests/server/libraries.rs`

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
