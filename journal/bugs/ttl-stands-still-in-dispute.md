# In a clock dispute, `TTL` stood still in scripts, transactions and pipelines

- ID: 0.3/cluster-10
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `disputed_time_reaches_no_reply_through_a_transaction_script_or_pipeline` in `crates/tierkv-server/tests/server/expiry.rs`

## Symptom

The store's clock was 1 h slow for 20 s. A plain `TTL` failed. In a script, a writing `MULTI` or behind a write of its key, it returned 600 instead of 580.

## Cause

A read in the write queue was evaluated only at the low end of the disputed interval.

## Fix

There, `TTL`, `PTTL`, `HTTL` and `HPTTL` of data with an expiry time now fail the request in a dispute, as [`TIME` does](time-in-transaction-is-unvalidated.md).

## Cost

Such a transaction gets `UNAVAILABLE` in a dispute. For `HTTL` and `HPTTL`, any field with an expiry time counts.
