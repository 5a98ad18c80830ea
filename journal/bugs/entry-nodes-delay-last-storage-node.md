# Live entry-only nodes delayed the last storage node's takeover

- ID: 0.3/cluster-check-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `live_entry_only_nodes_do_not_delay_the_last_storage_node` in `crates/tierkv-cluster/tests/cluster/failover.rs`

## Symptom

Two of three storage nodes were killed, 6 s apart. Writes resumed 3.8 s after the second kill, and 0.35 s without entry-only nodes. No release had this bug.

## Cause

Since [P3 counts only storage nodes](dead-entry-nodes-prevent-failover.md), a node that reaches only entry-only nodes challenges the owner, and it waited the full 3 s.

## Fix

Within 1 s of the failure, it uses the short wait. A running owner beyond a partition then reads its registration every 50 ms.

## Cost

That failover takes 450 ms longer than in 0.3.0.
