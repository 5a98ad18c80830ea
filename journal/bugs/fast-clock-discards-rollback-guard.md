# A fast clock at one start made a node discard its rollback guard

- ID: 0.3/cluster-9
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `one_wrong_clock_at_a_start_does_not_discard_the_guard` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

A node once started with a clock that was 1 h fast, and deleted keys. The bucket was restored, and an entry-only node started first. The node then served 12 of 12 deleted keys.

## Cause

A node discards its guard if a peer has run on this bucket since before the node's last start, which must then have been on a copy. That compared two wall clocks.

## Fix

A node saves the earlier of its wall clock and the store's date as its start, and registers with the later one. One wrong clock can then only keep the guard.

## Cost

None. A start time that 0.3.0 saved, and the generation of a running 0.3.0 node, are unchecked until that node restarts.
