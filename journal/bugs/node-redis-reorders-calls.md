# The cluster client of node-redis sends a `DEL` after a later concurrent `GET`

- ID: K10
- State: no fix exists
- Found by: the project's own tests of client libraries
- Test: `test_the_node_redis_cluster_client_reorders_concurrent_calls` in `tests/clients/test_client_limits.py`, with the same result on one Valkey; the expected failure `test_known_bug_concurrent_calls_of_node_redis_keep_their_order` in `tests/known_bugs/test_libraries.py`

## Symptom

On a healthy cluster, concurrent calls of `DEL key` and then `GET key` return the value.

## Cause

In node-redis 6.4.0, `_executeWithPolicies` sends a single-key command at once, but first awaits a routing plan for a multi-key command such as `DEL`.

## Fix

None exists in a server. The node receives `GET`, `DEL` on one connection, exactly as from a program that called them in that order, for which the value is the only right reply.
Refusing that sequence would fail a correct program on every attempt, with no fault. The library takes its routing policies from a built-in table, so a different reply to `COMMAND` changes nothing.

Await each call, use `multi()`, or use the plain client on the endpoint, which passes the same test.

## Cost

None.
