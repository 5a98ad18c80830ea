# A restore test with a node's usual cache directory later blocked the live cluster

- ID: operator-8, tiers-2, 0.3/N35, 0.3/second-check-2
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `node_that_has_served_a_copy_does_not_block_the_running_original`, `node_that_returns_from_a_copy_refuses_an_original_that_was_stopped`, `node_refuses_an_outdated_copy_of_a_running_cluster` and the expected failures `known_bug_node_that_has_served_a_copy_*` and `known_bug_node_of_the_original_stops_an_older_copy_*` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; the model `copy tests`

## Symptom

A node served a backup in another bucket and returned. Namespaces of the untouched bucket were then refused as restored.

## Cause

The guard's file was named by the cluster ID alone, which copies share.

## Fix

The file also names the process that wrote it, and its start time. A starting node discards the numbers if this bucket has no registration of that process,
and a node that is older than that process answers a challenge through this bucket. That node has then served this bucket all along, and knows its manifests.
[A lost registration](lost-registration-discards-guard.md) is no such evidence, and the directory must be [known to have served another location](older-peer-discards-guard.md).

A rolling restart after the test removes that evidence, and the directory's [remembered commits](first-node-serves-restored-bucket.md) then stop the running owners. An attempt let nodes pass on the earliest start of the processes that had overlapped on their bucket.
It was undone: nodes then discarded their commits on an old copy that had been served for longer and did not name their location, and deleted keys returned (0.3/second-check-2).
They still do if a single process has served such a copy, at another location, since before their own last start.

A restore test beside a stopped cluster leaves the same disks and buckets as a move to the copy, after which
the original is outdated. An earlier attempt kept one file for each bucket and prefix. It was undone, because deleted keys came back after such a move.

## Cost

A start at another location whose registrations name running nodes takes about 3 s longer.
After a restart of all other nodes, or if the test ran an earlier release or at an equal location, the directory still blocks the cluster until `repair --accept-rollback --apply`.
