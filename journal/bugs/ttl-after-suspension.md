# After a machine was suspended, acknowledged writes with a TTL expired at once

- ID: cluster-2
- State: partly fixed
- Found by: an independent model tester of the cluster layer
- Test: `time_to_live_is_not_counted_from_a_monotonic_clock_that_was_suspended`, `time_to_live_is_not_counted_from_clocks_that_were_both_frozen` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

After a suspension of 20 s without a failover, `SET key value EX 15` was acknowledged, and the key was nil within 6 s.

## Cause

The time source trusted the monotonic clock until its next update, and that clock had stopped.

## Fix

Each reading of the time also reads the wall clock. If that has gained 1.5 s, the earlier readings of the store and the peers are discarded, so the time is disputed until new ones arrive.
A correction then waits for the peers, or else one node and the store could move the time by a year.

Still open: a freeze of both clocks. The node's state then equals that of a node that was never frozen, until the next reply of the store. Withholding the acknowledgement was rejected, because the write still applies.

## Cost

One more clock reading for each batch of requests. After a forward step of the wall clock, commands that depend on the time fail for up to 2 s.
