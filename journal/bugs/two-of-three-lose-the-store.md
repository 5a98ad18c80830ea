# If two of three nodes lost the store together, neither failed over

- ID: cluster-9
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `two_of_three_nodes_that_lose_the_store_together_fail_over` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

Writes to their namespaces got `INDETERMINATE` for as long as the fault lasted.

## Cause

A node assumed an outage unless two witnesses reached the store.

## Fix

With three live nodes, one witness suffices after a stall of 1 s. Larger clusters keep the rule, so that a partial outage does not move everything to one node with cold caches.

## Cost

Such a failover takes about 3 s.
