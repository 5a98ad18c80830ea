# After a machine was suspended, acknowledged writes with a TTL expired at once

- ID: cluster-2
- State: partly fixed
- Found by: an independent model tester of the cluster layer
- Test: `time_to_live_is_not_counted_from_a_monotonic_clock_that_was_suspended`, `time_to_live_from_clocks_that_were_both_frozen_is_not_acknowledged`, `store_whose_date_alternates_interrupts_the_writes_only_once` and the expected failure `time_to_live_is_not_counted_from_clocks_that_were_both_frozen` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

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

Still open: the sent write can apply with its early expiry, and a repeat with its request ID then returns the recorded success. Its upload has begun before any evidence exists.
Only a store request before every commit with a relative TTL would prevent that. It was not built: it adds a round trip to each such commit, and none could be sent in an outage.

## Cost

One more clock reading for each batch of requests. After a forward step of the wall clock, commands that depend on the time fail for up to 2 s.
After a forward step of the store's clock, a namespace with a queued relative TTL is unavailable for about a second.
