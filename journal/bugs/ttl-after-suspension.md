# After a machine was suspended, acknowledged writes with a TTL expired at once

- ID: cluster-2
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `time_to_live_is_not_counted_from_a_monotonic_clock_that_was_suspended`, `time_to_live_from_clocks_that_were_both_frozen_is_not_acknowledged`, `store_whose_date_alternates_interrupts_the_writes_only_once`, `time_to_live_is_not_counted_from_clocks_that_were_both_frozen` and `write_with_an_outdated_time_to_live_is_not_uploaded` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

After a suspension of 20 s without a failover, `SET key value EX 15` was acknowledged, and the key was nil within 6 s.

## Cause

The time source trusted the monotonic clock until its next update, and that clock had stopped.

## Fix

Each reading of the time also reads the wall clock. If that has gained 1.5 s, the earlier readings of the store and the peers are discarded, so the time is disputed until new ones arrive.
A correction then waits for the peers, or else one node and the store could move the time by a year.

If both clocks were frozen, the node's state equals that of a node that never was, until the store's next reply. The swap's reply is one. If its date is over
`max_clock_skew` + 1.5 s later than a queued relative TTL assumed, the owner fences itself: the sent writes get `INDETERMINATE`, and the others are evaluated again.
A date counts only if it is ahead of all those of the last 10 minutes, so a store whose date alternates causes this once.

The sent write could still apply with its early expiry, and a repeat with its request ID then returned the recorded success. A check between the upload and the swap is too late, because a successor adopts an uploaded log.
So a log with a relative TTL now waits until the store has answered a request that started after the log was formed, and the same check precedes its upload. In an outage it waits as its upload would.
On three real nodes, with the store's clock stepped by 20 s, the write applied in 3 of 3 trials before and in none of 3 after.

A reply that takes over 5 s has no usable date. If all do, the upload starts unverified, because no TTL could be written otherwise.

## Cost

One more clock reading for each batch of requests. After a forward step of the wall clock, commands that depend on the time fail for up to 2 s.
After a forward step of the store's clock, a namespace with a queued relative TTL is unavailable for about a second.
[Presigned uploads](../expiring-uploads.md) have since removed the following cost. Each commit with a relative TTL needed one HEAD request, for which all of its writes wait. On the stand-in at S3's latency, with one write at a time, the p50 of `SET EX` rose from 66 to 88 ms, and its p90 from 111 to 138 ms
(120 writes each, in one run on a busy machine).
The node's other writes wait too (y-core-2). Beside a writer of relative TTLs, they got `INDETERMINATE` 9 to 12 times in 16 s while each request took 1 s longer, and 3 to 9 times while the store answered no read. Without the fix, none did.
