# `migrate --resume` missed a flush during its removal check

- ID: test-restore-1
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `changes_are_tracked_before_the_removals_are_counted` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

It removed every key, with status 0. No release had this bug.

## Cause

The new, longer check ran before the subscription to changes.

## Fix

`migrate` subscribes to changes before it counts the removals.

## Cost

None
