# The health check of redis-py lost its `WATCH`

- ID: t-clients-5, g-server-2
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `test_health_check_keeps_the_watch`, whose crash is an expected failure, and the expected failure `test_health_check_keeps_the_watch_through_a_reset` in `tests/clients/test_redis_py_watches.py`

## Symptom

With `health_check_interval`, a transaction restored a deleted key if its node restarted between `WATCH` and `EXEC`, also on the endpoint and with version 8.

## Cause

The check's `PING` reconnects below the pipeline's record of its watch.

## Fix

A node that closes a redis-py connection with a watch first sends `UNAVAILABLE`, if that connection has sent a `PING`. The check raises it and does not reconnect.

A reconnect after a crash or a network fault still loses the watch. For a detected crash, one attempt was built and removed: a connection whose first `PING` followed its handshake
got the [refusal of GLIDE and ioredis](clients-lose-watch-after-crash.md). That kept the watch, but a program that creates a client, calls `ping()` and runs a pipeline sends identical commands.
For two minutes after a crash of any node, 8 of 8 such transactions failed in each of 3 runs, and no retry with a new client succeeded. That is default use, whereas the bug needs an option and a pause inside a watch.

## Cost

In a graceful stop, such a client can get `UNAVAILABLE` instead of `WatchError`.
