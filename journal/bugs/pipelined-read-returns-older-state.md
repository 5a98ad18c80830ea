# A pipeline's second read returned an older state than its first

- ID: expiry-2, history-6
- State: fixed
- Found by: two independent model testers, of expiry and of histories
- Test: `read_behind_one_that_waits_for_a_commit_does_not_return_older_data` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

`HKEYS` showed that a field was deleted, and the `HGET` behind it returned that field.

## Cause

The first read depended on an expiry, so it waited for the queued writes and answered from them. The second was answered at once from the published state.

## Fix

A later read of the same keys takes their queued versions when it starts, waits until the earlier reads have chosen their state, and uses the versions that are visible then. That also covers cold reads and read-only transactions. Blocking the later read was tried first, and [stalled connections](sliding-window-stalls-connection.md).

## Cost

While a queued write depends on expired data of a key, reads of that key take the namespace's write lock.
