# A failed `WATCH` gives a later, unrelated transaction `CROSSSLOT`

- ID: 0.3/clients-16
- State: partly fixed
- Found by: an independent model tester
- Test: `transaction_after_a_failed_watch_is_aborted_and_can_be_repeated` in `crates/tierkv-server/tests/server/lost_watches.rs`

## Symptom

A `WATCH` got `UNAVAILABLE`. redis-py then sends no `UNWATCH`, so the next transaction of that pooled connection got a final `CROSSSLOT`.

## Cause

The entry node kept the slot of the failed watch, and compared it with the transaction's keys.

## Fix

After a failed `WATCH`, the next `EXEC` is aborted before its slots are compared: it gets nil, or `UNAVAILABLE` with `ONCE`. Dropping the watch instead would let a client that ignores the error commit without it.

## Cost

That one transaction must be repeated.

**Still open** (0.3/limits-check-5). A declared client's next `WATCH` counts as a second one and gets `ERR`, and the transaction after that `NOWATCH`. Nothing is applied wrongly.
`known_bug_declared_client_can_watch_after_a_failed_watch` is expected to fail. No fix was tried.
