# `export` wrote deleted values from a bucket that an earlier release had repaired

- ID: test-restore-8
- State: fixed
- Found by: an independent model tester of the fixes to repair and restore
- Test: `snapshot_refuses_a_dropped_range_with_the_filter_of_another_batch` in `crates/tierkv-admin/tests/admin/unlocated_batches.rs`

## Symptom

An export before the next takeover exited with status 0, and held a deleted value.

## Cause

Only takeovers and the repair tools recognized [a range with the filter of another batch](unlocated-batch-gets-another-filter.md).

## Fix

A stored snapshot with such a range fails as corrupt, for `export` and for `SCAN`.

## Cost

None
