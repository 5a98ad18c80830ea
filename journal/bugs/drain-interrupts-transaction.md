# A graceful stop closes a connection inside a transaction

- ID: 0.3/connectors-13
- State: fixed
- Found by: an independent model tester
- Test: `drain_waits_for_an_open_transaction_or_watch_for_a_bounded_time` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

ioredis clients sent the commands of a transaction 10 ms apart while nodes restarted. After its reconnect, a client sent the rest without `MULTI`, so 7 to 13 of 60 pairs of counters no longer summed to 0.

## Cause

A draining node closes a connection once all its commands are answered. That included a connection with an open transaction or a watch.

## Fix

Such a connection stays open until its transaction ends, for up to `drain_timeout` plus `write_timeout`.

## Cost

A connection that never ends its watch delays a stop by up to 5 s. A transaction that stays open for longer is still cut, as in a crash.
