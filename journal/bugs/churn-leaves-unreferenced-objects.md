# After churn on 40 nodes, `verify` still counted a few unreferenced objects

- ID: churn-1
- State: fixed
- Found by: the churn scenario
- Test: `heat_summary_that_a_merge_outdates_is_deleted_without_an_orphan_scan` in `crates/tierkv-engine/tests/engine/erasure.rs`, and `concurrent_save_and_merge_leave_exactly_the_named_objects` in `crates/tierkv-tree/tests/tree/warm_up.rs`

## Symptom

Three minutes after the last write of `tierkv check --scenario churn --nodes 40 --duration 150s`, 1 to 11 of about 2,500 objects were unreferenced, in each of five runs.
In the two runs that were traced, all 11 had the size and form of heat summaries, were written under load, and were deleted after the next restart.

## Cause

If the save of a heat summary overlapped a compaction step that discarded keys, the tree dropped the saved summary, and nothing queued it for deletion.
It stayed until the next orphan scan. Scans are frequent only after a takeover, and on six nodes each namespace has one far more often.
A summary holds truncated key hashes and no values. Erasure runs its own scans, and does not wait for the periodic one.

## Fix

A swap retires every summary that its edit uploaded or its tree named, and that the next tree does not name (`Tree::list_removed_objects`).
The same command then passed three times out of three, once with `--through-endpoint`.

## Cost

Each edit of a tree compares the IDs of its summaries, of which there are about 64 at most.
