# After a node's `endpoint` was changed and changed back, it served a restored bucket

- ID: test-cluster-2
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `node_refuses_a_backup_that_precedes_its_deletes_through_another_endpoint` in `crates/tierkv/tests/process/rollback_guard.rs`

## Symptom

Keys that were deleted through the second endpoint returned. No release has this bug.

## Cause

The guard's [state for each location](rollback-guard-shared-with-copy.md) was named by the endpoint too, so one bucket had two states.

## Fix

The name has only the cluster ID again.

## Cost

A copy shares the state, so it needs its own cache directories.
