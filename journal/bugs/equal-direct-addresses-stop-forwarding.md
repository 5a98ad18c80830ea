# Nodes with equal direct addresses were ready, but could not forward

- ID: 0.3/cluster-16
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `nodes_with_equal_direct_addresses_forward_to_each_other` in `crates/tierkv-server/tests/server/peer_links.rs`

## Symptom

All nodes advertised one direct address, which is the default if only `proxy_listen` and `peer_listen` are set. A third of the keys got `UNAVAILABLE` on each endpoint, while `/readyz` was 200.

## Cause

A route named a node only by that address, and the entry node opened its link to the first peer that had it.

## Fix

A route also has the node's key, which selects the link. Refusing equal addresses at the start would have blocked a replacement node.

## Cost

None. Redirects and tools still need a direct address for each node.
