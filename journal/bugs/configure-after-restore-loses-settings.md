# A `configure` between a restore and the start lost a stricter erasure deadline

- ID: w-tools-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `change_between_a_restore_and_the_start_relaxes_no_other_setting` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

After a restore of the cluster record, a `configure` of another setting preceded the start. The nodes then used the copy's 14 days instead of the deadline that they had saved.

## Cause

A node [restored its saved settings](restore-reverts-settings.md) only if the record had a lower revision. Each change of the restored record uses a revision number a second time.

## Fix

The record lists the numbers and settings of its last 256 revisions. A node also restores the stricter values if the record had other settings at the saved number, and adds its saved revision to the list.

## Cost

The record grows by up to about 40 bytes with each change. An earlier release drops the list when it changes the record, so after its `configure` only an equal or lower revision is recognized.
