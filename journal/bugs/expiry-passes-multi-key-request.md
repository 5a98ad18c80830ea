# Two clients saw a write and an expiry in opposite orders

- ID: t-history-2, t-history-3, f-cluster-3
- State: fixed
- Found by: an independent model tester of request histories
- Test: `expiry_follows_every_write_that_a_multi_key_request_orders_before_it` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

During a slow commit, `MGET lease state` returned the live lease and the new state. Another client saw the lease expired, and afterwards the old state. Two transactions on a hash showed the same, and so did a read that followed a transaction in its pipeline.

## Cause

A read does not wait for a queued request whose changes are all expired, unless a request with several keys is involved. That test missed an earlier request in the queue, and a waiting read. Such a read was also not ordered before the expiry of its keys that had no queued write. A pipelined read of a key that a transaction had left unchanged waited for no batch.

## Fix

Each batch records the slots in which a request has several keys. In those slots every request in the write queue waits for that batch, unless it has one key without a TTL, and no read is exempt; none is after a queued `FLUSHALL` either. A read of several keys that may wait for a batch precedes every later expiry in its slot.

## Cost

In such a slot, watched reads, writes that change nothing and reads of data that has just expired can wait for a commit, and get `UNAVAILABLE` in an outage.
