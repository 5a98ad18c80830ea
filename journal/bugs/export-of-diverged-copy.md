# An export of a diverged copy of the bucket, at the cluster's own URL, restores deleted keys

- ID: erasure-9
- State: open
- Found by: a model developer's review
- Test: the expected failure `export_of_a_copy_with_writes_of_its_own_restores_nothing_deleted` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

A copy has taken writes of its own, and is exported under the same bucket, prefix and endpoint as the cluster uses. The import keeps rows that the cluster has deleted since the copy. By reading, so does the export of a backup from the part of the history that a rollback discarded.

## Cause

The export's time is recent, and its batch numbers belong to another history, so neither shows that it lacks the delete.

## Fix

None was attempted. The export would have to name the history of its batches, and the manifest keep that history for `ledger_retention`.
Pass a `--source-time` from before the copy was taken.

## Cost

None
