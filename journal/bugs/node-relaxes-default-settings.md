# One node's flags relaxed the cluster's default erasure deadline and retention

- ID: operator-9
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `setting_of_a_node_does_not_relax_a_default` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

A node that ran once with `--erasure-deadline 90d` changed the deadline from 14 days on all nodes.

## Cause

A value that was not stored counted as no limit.

## Fix

It counts as its default, except on a node that runs through `upgrade`, which keeps the values in use. A node does not start until it has stored its request, because it would use the lax value meanwhile.

## Cost

A laxer value needs `tierkv configure`.
