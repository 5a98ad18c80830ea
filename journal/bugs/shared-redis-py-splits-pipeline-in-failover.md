# In a failover, a resent `SET` of a shared redis-py client can undo its `DEL`

- ID: v-clients-2
- State: no fix exists
- Found by: an independent model tester of the clients
- Test: the expected failure `write_that_is_resent_after_a_failover_does_not_undo_its_delete` in `crates/tierkv-server/tests/server/libraries.rs`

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
