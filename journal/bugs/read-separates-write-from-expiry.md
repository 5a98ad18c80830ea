# On the endpoint, a read between a write and its `EXPIRE` left the row without a TTL

- ID: y-core-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `cold_read_does_not_separate_a_write_from_its_expiry` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

On a slow store, a connection sent `HSET`, and 20 ms later `HLEN`, an uncached `GET` and `EXPIRE`. The `HSET` applied and the `EXPIRE` got `UNAVAILABLE`, for 10 of 10 rows.

## Cause

The `EXPIRE` has 1.5 s from the reply to its write. It waited for the `HLEN` of its slot, whose response waited 1.5 s for the load of the `GET`.

## Fix

Reads ahead of such an expiry command end a sixth of `write_timeout` before its deadline, and share no message with the reads that have more time. The deadline of the write is unchanged.

## Cost

If the write took over 1.5 s, an uncached read of its slot between it and its expiry command has as little as 1 s for its load instead of 1.5 s.
