# After a crash, the cluster client of ioredis reorders concurrent calls

- ID: ioredis-order-1
- State: no fix exists
- Found by: a developer, from the lead of an independent model tester of the clients
- Test: `test_concurrent_ioredis_calls_keep_their_order` in `tests/clients/test_call_order.py`; `test_the_ioredis_cluster_client_resends_a_call_after_a_later_one` in `tests/clients/test_client_limits.py`, with the same result on one Valkey; the expected failure `test_known_bug_resent_call_of_ioredis_keeps_its_order` in `tests/known_bugs/test_libraries.py`

## Symptom

`Promise.all([set(key), del(key)])` succeeded and left the key set, for 138 of 170,625 keys in a run with 7 kills.

## Cause

ioredis 6.2.0 resends each call of a closed connection to a random node, which can be the crashed one. If the `SET` is refused there again, the `DEL` reaches a running node at least 100 ms before it.
All 13 traced keys took that path.

## Fix

None exists in a server. The first node that sees either command receives `DEL`, then `SET`, often on one connection, exactly as from a program that called them in that order.
A node cannot remove the crashed one from a slot map that the client already holds.

On the shard port, only a lost connection to the entry node still causes it, as on one Valkey.
Await each call, set `retryDelayOnFailover: 0`, or use `pipeline()`, `multi()`, or the plain client on the endpoint.

## Cost

None.
