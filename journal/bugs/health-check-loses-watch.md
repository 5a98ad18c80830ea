# The health check of redis-py lost its `WATCH`

- ID: t-clients-5, g-server-2, g-server-3
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `test_health_check_keeps_the_watch`, whose crash is an expected failure, and the expected failures `test_health_check_keeps_the_watch_through_a_reset` and `test_health_check_keeps_the_watch_of_a_reopened_connection` in `tests/clients/test_redis_py_watches.py`

## Symptom

With `health_check_interval`, a transaction restored a deleted key if its node restarted between `WATCH` and `EXEC`, also on the endpoint and with version 8.

## Cause

The check's `PING` reconnects below the pipeline's record of its watch.

## Fix

A node that closes a redis-py connection with a watch first sends `UNAVAILABLE`, if that connection has sent a `PING`. The check raises it and does not reconnect.

A connection that was reopened within the interval has sent no `PING`, so it gets no error and loses its watch. Sending the error on every connection would replace the `WatchError` of all other redis-py clients.

A reconnect after a crash or a network fault still loses the watch. For a detected crash, one attempt was built and removed: a connection whose first `PING` followed its handshake
got the [refusal of GLIDE and ioredis](clients-lose-watch-after-crash.md). That kept the watch, but a program that creates a client, calls `ping()` and runs a pipeline sends identical commands.
For two minutes after a crash of any node, 8 of 8 such transactions failed in each of 3 runs, and no retry with a new client succeeded. That is default use, whereas the bug needs an option and a pause inside a watch.

## Cost

In a graceful stop, a client that has ever sent `PING` can get `UNAVAILABLE` instead of `WatchError`, also from the `UNWATCH` at the end of a `with` block.
