# A pooled connection was refused for only one caller's lost watch

- ID: connectors-2
- State: partly fixed
- Found by: an independent model tester of client libraries
- Test: `pooled_connection_is_refused_for_the_key_of_each_lost_watch` in `crates/tierkv-server/tests/server/lost_watches.rs`

## Symptom

24 threads shared an undeclared redis-py 7 cluster client in a graceful restart. Four got `NOWATCH`, and 20 committed without their watch, which restored deleted keys.

## Cause

One refusal exempted a connection from all earlier losses. The next thread's resend took the same connection from the pool.

## Fix

A connection remembers its refusals for each key. Two callers that watch the same key can still share a refusal; only a declared client is safe.

## Cost

More transactions get one `NOWATCH` within 60 s of a lost watch. A connection keeps about 1,024 refusals.
