# After lost heads, a deleted snapshot returned, and its restore undid trims

- ID: 0.3/heads-5
- State: fixed
- Found by: an independent model tester of manifest heads
- Test: `deleted_snapshot_stays_deleted_after_the_loss_of_the_head` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`

## Symptom

A snapshot was deleted, members were trimmed, and within a second the node crashed and its heads were overwritten. After `repair`, the snapshot was `ready`, and its restore returned 10 of 10 trimmed members.

## Cause

The deletion was in only one manifest object when the trims stopped adding restore entries. The start of a tracked import had the same gap.

## Fix

The committer writes every start and end of a snapshot, a tracked import or a migration to both objects before it takes effect (C10). That replaces the second swap that only the creation of a snapshot requested.

## Cost

One swap before the reply, which otherwise followed a second later.
