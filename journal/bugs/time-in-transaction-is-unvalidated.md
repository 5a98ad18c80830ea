# `TIME` in a transaction returned the unvalidated wall clock

- ID: 0.3/cluster-3
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `disputed_time_reaches_no_reply_through_a_transaction_script_or_pipeline` in `crates/tierkv-server/tests/server/expiry.rs`

## Symptom

One node's clock was 1 h slow. Its client read `TIME` in a `MULTI`, and its `EXPIREAT` for 10 minutes later deleted the key.

## Cause

Only a plain `TIME` checked for a dispute. Transactions without a write used the wall clock, and the others the low end of a disputed interval.

## Fix

The one function that answers `TIME` takes validated bounds, and refuses a dispute. In the write queue, that fails the whole transaction or script with `UNAVAILABLE`, and its request ID gets no record.

## Cost

In a dispute, a script with keys can no longer catch the error of `TIME` and continue.
