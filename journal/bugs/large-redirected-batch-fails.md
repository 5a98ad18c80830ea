# A large batch of redirected writes fails in part

- ID: q-clients-2, q-clients-3
- State: fixed
- Found by: an independent model tester of the clients
- Test: `large_ioredis_batch_is_redirected_after_a_crash` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

Within two minutes of a crash, an ioredis client with a stale slot map pipelined 80,000 writes, and 9,703 got `UNAVAILABLE`. 30,000 passed on loopback.
With a round trip of 10 ms between nodes, 2,159 of 8,000 failed, as did 6,356 of 16,000 redirected redis-py writes after a graceful restart. No reply was wrong.

## Cause

The [order check](ioredis-splits-pipeline-after-crash.md) reports each redirect to the owner, 64 at a time, and fails a write whose report takes over 1 s with its wait.
The owner records at most 65,536 redirects, and 8,192 of one key; the test exceeds that limit. The same code serves GLIDE and redis-py.

## Fix

None was built. An unlimited wait is unsafe: the owner remembers a direct write for 5 s, so a later report would miss it. It would also leave the owner's limits. Without the check, which `6855737` does not apply to ioredis, deleted keys return.

Send the failed writes again, or use the endpoint.

## Cost

None.

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
