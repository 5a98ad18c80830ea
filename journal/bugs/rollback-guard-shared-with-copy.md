# A restore test with a node's usual cache directory later blocked the live cluster

- ID: operator-8, tiers-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `node_that_has_served_a_copy_serves_the_original_again`, `node_refuses_a_backup_at_a_new_store_location` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

A node served a backup in another bucket and returned. Namespaces of the untouched bucket were then refused as restored.

## Cause

The guard's file was named by the cluster ID alone, which copies share.

## Fix

The name also has a hash of the bucket and prefix. That alone would let nodes serve a backup under a new prefix, so a location without a file starts from the highest numbers of the cluster's other files.

## Cost

A directory that served a copy before it ever served the original still blocks the original, as does a copy with the same bucket and prefix on another server.
Nodes that move to a copy under another name, and later return, serve the original without `--accept-rollback`: that looks like a restore test.
