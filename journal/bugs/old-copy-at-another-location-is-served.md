# An old copy at another location is served, although nodes that joined after it remember later deletes

- ID: 0.3/failover-check-2, 0.3/relay-check-1
- State: fixed, except for a return to the outdated original
- Found by: an independent model tester
- Test: `node_that_joined_after_a_copy_stops_its_owners_at_another_location`, `node_of_the_original_stops_a_copy_that_has_run_for_longer` and the expected failure `known_bug_node_that_joined_after_a_move_stops_the_owners_of_the_original` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; `tests/known_bugs/test_rollbacks.py`

## Symptom

A copy from before a scale-out was restored under another prefix. A node with a new disk started first, and served the deleted keys. The nodes that remember the deletes refuse to start, but do not stop it.

## Cause

A node without a registration, whose cache directory has commits from another location, looks like a spare machine that has tested a copy.

## Fix

The first version of [the guard](first-node-serves-restored-bucket.md) let such a node stop the owners. That stopped a healthy cluster when a spare joined (0.3/guard-check-1). Discarding its commits hid the rollback without any error. Refusing its start named the conflict, but left the copy in service.

A registration now has a hash of its bucket's location, and of the node's previous location. So a copy names the location from which it was taken, and an original does not name its copies.
If this bucket names the directory's location, the node starts, and its commits stop the owners.
That comes before the [rule for test copies](rollback-guard-shared-with-copy.md), by which the original's nodes had discarded their commits when they moved to a copy that had run for longer than they.

Still open: a cluster moves to a copy, a node joins there, and the outdated original is started again without any disk that has served the copy under a known node ID.
That leaves the same disks and objects as a spare that has tested a copy beside a stopped cluster, so the node still only refuses to start.

## Cost

It needs the feature `BucketHistory`, and a copy that was taken after some node had restarted with it.
If a cluster has moved from one location to another, a cache directory that tests a copy at the former one stops the cluster when it joins.
