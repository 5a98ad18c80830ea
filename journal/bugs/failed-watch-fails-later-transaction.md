# A failed `WATCH` gives a later, unrelated transaction `CROSSSLOT`

- ID: 0.3/clients-16, 0.3/limits-check-5
- State: fixed
- Found by: an independent model tester
- Test: `transaction_after_a_failed_watch_is_aborted_and_can_be_repeated` and `declared_client_can_watch_after_a_failed_watch` in `crates/tierkv-server/tests/server/lost_watches.rs`

## Symptom

A `WATCH` got `UNAVAILABLE`. redis-py then sends no `UNWATCH`, so the next transaction of that pooled connection got a final `CROSSSLOT`.

## Cause

The entry node kept the slot of the failed watch, and compared it with the transaction's keys.

## Fix

After a failed `WATCH`, the next `EXEC` is aborted before its slots are compared: it gets nil, or `UNAVAILABLE` with `ONCE`. Dropping the watch instead would let a client that ignores the error commit without it.

At first, a declared client's next `WATCH` counted as a second one, and got `ERR`. Such a client sends one `WATCH` for each transaction, so a new one now replaces the failed one.

## Cost

That one transaction must be repeated.
