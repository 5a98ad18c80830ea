# A restore test with a node's usual cache directory later blocked the live cluster

- ID: operator-8, tiers-2, 0.3/N35
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `node_that_has_served_a_copy_does_not_block_the_running_original`, `node_that_has_served_a_copy_joins_the_original_after_rolling_restarts`, `node_that_returns_from_a_copy_refuses_an_original_that_was_stopped`, `node_refuses_an_outdated_copy_of_a_running_cluster` and the expected failure `known_bug_node_that_has_served_a_copy_serves_the_original_again` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; the model `copy tests`

## Symptom

A node served a backup in another bucket and returned. Namespaces of the untouched bucket were then refused as restored.

## Cause

The guard's file was named by the cluster ID alone, which copies share.

## Fix

The file also names the process that wrote it, and its start time. A starting node discards the numbers if this bucket has no registration of that process,
and a node that is older than that process answers a challenge through this bucket. That node has then served this bucket all along, and knows its manifests.

A rolling restart after the test removed that evidence, and the directory's [remembered commits](first-node-serves-restored-bucket.md) then stopped the running owners. So nodes now pass on the earliest start of the processes
that have overlapped on their bucket, and put it into their answers. It counts only for a directory that last served another location, because a new process has not seen the manifests from before a restore in place.

If all nodes have been down at once since the test began, the original is still refused. A restore test beside a stopped cluster leaves the same disks and buckets as a move to the copy, after which
the original is outdated. An earlier attempt kept one file for each bucket and prefix. It was undone, because deleted keys came back after such a move.

## Cost

A start on a restored bucket whose registrations name running nodes takes about 3 s longer.
After such a complete stop, or if the test ran an earlier release, the directory still blocks the cluster until `repair --accept-rollback --apply`. So it can if all nodes restart within a second, because a new process learns that start only from a peer's next comparison of digests (0.3/relay-check-3). The new field needs the feature `BucketHistory`.
