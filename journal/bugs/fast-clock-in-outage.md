# A single node whose clocks ran fast destroyed a live counter in an outage

- ID: leads-21
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `sole_node_whose_clocks_run_fast_in_an_outage_expires_nothing`, `sole_node_queues_a_time_to_live_in_an_outage` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

An `INCR` found a live counter expired, and replaced it by 1 without a TTL.

## Cause

The store's last date was extrapolated by the same monotonic clock that it should confirm.

## Fix

Time beyond 5 s after the last agreeing reading of another machine is disputed. Relative TTLs count from the end of that interval and are not refused, so an `EXPIRE` stays with its write.

## Cost

In an outage, a node without peers refuses `TTL`, `TIME` and commands on data that expires during it, and `TierkvClocksDisagree` fires.
