# The health check of redis-py lost its `WATCH`

- ID: t-clients-5, g-server-2, g-server-3
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `test_a_health_check_keeps_a_key_deleted` and `test_an_undeclared_client_keeps_a_key_deleted` in `tests/clients/test_watches.py`; `test_an_undeclared_watch_is_lost_with_the_only_node_that_knew_it` in `tests/clients/test_client_limits.py`, with the same result on one Valkey; the expected failure `test_known_bug_health_check_keeps_its_watch_in_a_crash_of_the_owner` in `tests/known_bugs/test_libraries.py`

## Symptom

With `health_check_interval`, a transaction restored a deleted key if its node restarted between `WATCH` and `EXEC`, also on the endpoint and with version 8.

## Cause

The check's `PING` reconnects below the pipeline's record of its watch.

## Fix

A node that closes a redis-py connection with a watch first sends `UNAVAILABLE`, if that connection has sent a `PING`. The check raises it and does not reconnect.

A [declared connection](../lost-watches.md) cannot lose its watch. On an undeclared one, the transaction is also refused for 60 s if a live node saw the loss.
It still runs, as on Valkey, if the close is hidden, or if the crashed node was both the entry node and the owner. For that crash, one attempt was built and removed: a connection whose first `PING` followed its handshake
had its first transaction refused. That kept the watch, but a program that creates a client, calls `ping()` and runs a pipeline sends identical commands.
For two minutes after a crash of any node, 8 of 8 such transactions failed in each of 3 runs, and no retry with a new client succeeded. That is default use, whereas the bug needs an option and a pause inside a watch.

## Cost

In a graceful stop, a client that has ever sent `PING` can get `UNAVAILABLE` instead of `WatchError`, also from the `UNWATCH` at the end of a `with` block.
