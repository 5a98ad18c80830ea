# A node of 0.2.0 that started during `tierkv upgrade` joined, and blocked failovers

- ID: 0.3/operator-6
- State: fixed
- Found by: an independent model tester
- Test: `node_that_lacks_an_enabled_feature_is_no_target` in `crates/tierkv-cluster/src/membership/start_tests.rs`

## Symptom

The node had read the cluster record, and its registration got 503s while `tierkv upgrade` ran and exited 0. The node became active. After another node's stop, 2 of 12 namespaces had no owner for the remaining 45 s. `tierkv status` named the cause.

## Cause

The upgrade checks the registrations only once more after it enables the format, and placement ignores a node's supported features.

## Fix

Placement treats a node that lacks an enabled feature as draining, so it is no target, standby or witness (P2). No later check of `upgrade` could suffice, because the registration can arrive at any time.

## Cost

None. The old node keeps running and forwarding until an operator upgrades it.
