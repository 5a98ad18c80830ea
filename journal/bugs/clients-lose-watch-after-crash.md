# After a crash, GLIDE and ioredis send a transaction without its `WATCH`

- ID: K10
- State: open
- Found by: the project's own tests of client libraries
- Test: the expected failure `test_watched_transaction_does_not_restore_a_deleted_key` in `tests/clients/test_client_limits.py`

## Symptom

A client watches and reads a key, another deletes it, and the first client's node crashes. Its transaction then commits and restores the key.
Both libraries do this on both ports. Without the crash, the transaction aborts.

## Cause

A watch belongs to a connection. The library reconnects silently, and sends `MULTI` and `EXEC` to a process that never saw the `WATCH`.

## Fix

Not built. No node can tell this transaction from one that never had a watch, but refusing both is safe, so a fix can exist.
After a crash, or the close of a connection with an open watch, a node could answer `UNAVAILABLE` to these libraries' first transaction without a watch,
once for each connection and namespace. Once is enough, because any `EXEC` ends a connection's watches.
That must stop after a fixed time, or every new connection would fail once, so a later transaction stays unprotected.

Until then, use a conditional write such as `SET IFEQ`, or redis-py 8.

## Cost

None. The proposed fix would fail some transactions that never had a watch, after a crash.
