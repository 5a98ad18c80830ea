# `EXEC` succeeded although its watched key expired after the `WATCH`

- ID: v-core-1
- State: fixed
- Found by: an independent model tester of the core
- Test: `watch_fails_on_an_expiry_that_follows_a_queued_transaction` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

A transaction read `lease` just before its expiry time and wrote `balance`. After that time and before the commit, another client watched `lease` and read the old `balance`. Its `EXEC` succeeded, and saw `lease` expired.

## Cause

An expiry follows the queued requests that used the data (R4), but a watch started at the clock's time, and so after that expiry.

## Fix

A watch starts before the earliest expiry of its key that still waits for a queued request.

## Cost

A `WATCH` within one commit of its key's expiry can abort once more.
