# `EXEC` committed although its watched key had expired

- ID: expiry-1, history-1, server-2
- State: fixed
- Found by: three independent model testers, of expiry, of histories and of the server
- Test: `write_that_only_finds_data_expired_fails_exactly_the_watches_from_before_the_expiry` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

A watched key expired, and another client sent a write without effect, such as `PERSIST`. `EXEC` then succeeded.

## Cause

Such a write stored the record without its expired data, in order to publish the clock. That removed the only evidence of the expiry, and marked no watch.

## Fix

The write now stores a tombstone of the empty request ID, which no client can use, and leaves the key's record alone. Failing all watches of the key was rejected, because it also aborts those that began after the expiry. The row cache and compaction, which also drop expired data, already keep it for watches.

## Cost

None
