# A restore test with a node's usual cache directory later blocked the live cluster

- ID: operator-8, tiers-2
- State: open
- Found by: an independent model tester of the operator's tools
- Test: `node_that_has_served_a_copy_serves_the_original_again` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

A node served a backup in another bucket and returned. Namespaces of the untouched bucket were then refused as restored.

## Cause

The guard's file was named by the cluster ID alone, which copies share.

## Fix

Tried and undone. The name also had a hash of the bucket and prefix, and a location without a file started from the highest numbers of the others.
That passed both scripts. But nodes that moved to a copy under another name, and later returned, served the outdated original without
`--accept-rollback`, so deleted keys came back. To a node, that is the same as a restore test. A refusal is the lesser fault.

## Cost

Peers now [share their numbers before a claim](../../docs/design/protocol.md), so one such directory can block every namespace until `repair --accept-rollback --apply`.
