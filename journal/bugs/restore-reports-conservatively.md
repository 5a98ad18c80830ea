# `restore` exits 1 for keys that it cannot prove restored, and other limits of the tools

- ID: 0.3/N39, 0.3/N44
- State: partly fixed; no fix exists for the keys that a restore leaves
- Found by: a review of the manual and the journal
- Test: `only_a_write_before_the_commit_counts_as_concurrent` and the expected failure `known_bug_flushed_write_after_the_commit_does_not_count_as_concurrent` in `tests/simulation/tests/simulation/partial_restores.rs`; `stream_that_changes_between_slow_reads_is_no_maintenance_error` in `streams.rs` beside it; the expected failures `test_known_bug_restore_undoes_*` and `test_known_bug_killed_snapshot_command_leaves_no_unusable_snapshot` in `tests/known_bugs/test_restores.py`

## Symptom

None of these loses data or reports a false success:

- A write just after a restore's commit counts as `concurrent`, so beside writers the command rarely exits 0.
- A restore leaves moved, trimmed, renewed and oversized keys, and exits 1.
- The snapshot of a killed `snapshot create` is listed as unusable.
- While GETs are slow, a node can warn that it cannot collect another node's busy commit stream.

## Cause

The check after the commit reads each key's current record, which does not show whether a write preceded the commit. The ledger fits several histories of the keys that are left (K8). A snapshot needs a barrier in every namespace. The collector cannot read a stable pair of manifests that keeps changing, and takes that for an error.

## Fix

The owner's reply to the commit now names its last batch, and the check omits the later logs (K8). A write that is flushed or merged before the check, or follows a commit on a node of 0.3.0, still counts as `concurrent`. The collector treats a stream that keeps changing as in use.

The other keys must be left. The entry of a move names its destination and no member, so "insert A, move B" and "move A, insert B" can store the same bytes if the source has lost both. Undoing either member could remove its only copy. Likewise, a large trim lists no members, and the snapshot's value of a renewed key has expired. The missing barriers of a killed command would have a later time than the others.

## Cost

None.
