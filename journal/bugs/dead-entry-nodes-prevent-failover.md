# Dead entry-only nodes prevented or delayed a failover

- ID: 0.3/cluster-11, 0.3/cluster-12
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `dead_entry_only_nodes_delay_no_failover` and `storage_node_that_reaches_only_entry_only_nodes_takes_no_namespace` in `crates/tierkv-cluster/tests/cluster/failover.rs`

## Symptom

Both entry-only nodes had been killed. One of three storage nodes then lost its peers, and its namespaces took no write for 30 s. With three dead entry-only nodes, the failover of a killed node took 3.6 s.

## Cause

The majority of P3 included every entry-only node that had not recorded a stop, however long ago it had failed.

## Fix

P3 counts only storage nodes. Failed ones still count, or every minority would become a majority. A storage node that reaches only entry-only nodes counts as cut off.

## Cost

Entry-only nodes no longer complete a majority. So if half of the storage nodes or all but one die, the failover waits 450 ms for a challenge. In between it waits 3 s, as without entry-only nodes.
