# `DBSIZE` stayed `UNAVAILABLE` in a cluster that had shrunk to one node

- ID: test-scan-9
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `count_succeeds_in_a_cluster_that_has_shrunk_to_one_node` in `crates/tierkv-server/tests/server/keyspace.rs`

## Symptom

It failed until the node restarted.

## Cause

The exemption applied only to a process that had never seen another node.

## Fix

It also applies once the node has had all namespaces for 70 s.

## Cost

None
