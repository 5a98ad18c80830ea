# After a temporary downgrade, the rollback guard ignored the numbers that the earlier release had saved

- ID: test-upgrade-1
- State: fixed
- Found by: an independent model tester of upgrades
- Test: none; the trigger needs the binary of an earlier release, and the second state file no longer exists

## Symptom

The bucket was backed up, 0d1a70d deleted keys, and the backup was restored. The new build then served the deleted keys without `repair`.

## Cause

An unreleased change kept one state file for each store location, and read only that file once it existed. Earlier releases write a file that is named by the cluster ID alone.

## Fix

Commit 14a388f [undid that change](rollback-guard-shared-with-copy.md), so all releases use the same file. In two reruns of the tester's script on a debug build,
all four reads got `UNAVAILABLE`. The log, read in one of them, says that the bucket was restored from an old copy.

## Cost

The bug that the undone change had fixed is open again.
