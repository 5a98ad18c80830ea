# After a crash, GLIDE and ioredis send a transaction without its `WATCH`

- ID: K10, test-damage-1, test-damage-2, t-clients-13
- State: partly fixed
- Found by: the project's own tests of client libraries
- Test: `test_watched_transaction_does_not_restore_a_deleted_key` in `tests/clients/test_client_limits.py`; `node_that_was_declared_failed_refuses_the_first_transaction` and the expected failure `transaction_that_lost_its_watch_in_a_reconnect_without_a_crash_is_refused` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

A client watches and reads a key, another deletes it, and the first client's node crashes. Its transaction then commits and restores the key.
Both libraries do this on both ports. Without the crash, the transaction aborts.

## Cause

A watch belongs to a connection. The library reconnects silently, and sends `MULTI` and `EXEC` to a process that never saw the `WATCH`.

## Fix

No node can tell this transaction from one that never had a watch, but refusing both is safe.
For two minutes after a node has seen an owner fail, has recovered from its own declared failure, or has started after its own crash or beside a failed peer, it answers `UNAVAILABLE` to these libraries' first transaction
on each connection and moved namespace, if that writes. A later `WATCH` does not exempt it. Once is enough, because any `EXEC` ends a connection's watches.

A watch is still lost in a reconnect without a crash, on the endpoint before the crash is detected, and after those two minutes.
Use a conditional write such as `SET IFEQ`, or redis-py 8.

## Cost

After a crash, some transactions fail that never had a watch.
