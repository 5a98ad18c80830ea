# The health check of redis-py lost its `WATCH`

- ID: t-clients-5
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `test_health_check_keeps_the_watch` and the expected failure `test_health_check_keeps_the_watch_through_a_reset` in `tests/clients/test_redis_py_watches.py`

## Symptom

With `health_check_interval`, a transaction restored a deleted key if its node restarted between `WATCH` and `EXEC`, also on the endpoint and with version 8.

## Cause

The check's `PING` reconnects below the pipeline's record of its watch.

## Fix

A node that closes a redis-py connection with a watch first sends `UNAVAILABLE`, if that connection has sent a `PING`. The check raises it and does not reconnect.
After a detected crash, a connection whose first `PING` follows its handshake gets the [refusal of GLIDE and ioredis](clients-lose-watch-after-crash.md). Only such a reconnect and an application's own `PING` have that order.

A reconnect after a network fault, or before a crash is detected, still loses the watch. Without a known failure, the refusal would hit every program that calls `ping()` and then runs a pipeline: their commands are identical.

## Cost

In a graceful stop, such a client can get `UNAVAILABLE` instead of `WatchError`. For two minutes after a crash, a new redis-py connection that sends `PING` has one transaction refused.
