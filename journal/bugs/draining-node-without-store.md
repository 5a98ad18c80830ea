# A node that lost the store and got SIGTERM blocked writes for 36 s

- ID: test-cluster-6
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `draining_node_that_has_lost_the_store_fails_over` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

Its namespaces failed over only after its exit.

## Cause

The state `draining` hid `store_unreachable`, so the node refused every handover as if in an outage.

## Fix

The owner tests its store access itself, not its declared state.

## Cost

None
