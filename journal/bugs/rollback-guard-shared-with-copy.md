# A restore test with a node's usual cache directory later blocked the live cluster

- ID: operator-8, tiers-2
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `node_that_has_served_a_copy_does_not_block_the_running_original`, `node_that_returns_from_a_copy_refuses_an_original_that_was_stopped`, `node_refuses_an_outdated_copy_of_a_running_cluster` and the expected failure `known_bug_node_that_has_served_a_copy_serves_the_original_again` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

A node served a backup in another bucket and returned. Namespaces of the untouched bucket were then refused as restored.

## Cause

The guard's file was named by the cluster ID alone, which copies share.

## Fix

The file also names the process that wrote it, and its start time. A starting node discards the numbers if this bucket has no registration of that process,
and a node that is older than that process answers a challenge through this bucket. That node has then served this bucket all along, and knows its manifests.

If no such node runs, the original is still refused. A restore test beside a stopped cluster leaves the same disks and buckets as a move to the copy, after which
the original is outdated. An earlier attempt kept one file for each bucket and prefix. It was undone, because deleted keys came back after such a move.

## Cost

A start on a restored bucket whose registrations name running nodes takes about 3 s longer.
If every other node has restarted since the test began, or the test ran an earlier release, the directory still blocks the cluster until `repair --accept-rollback --apply`.
