# An export of a diverged copy of the bucket, at the cluster's own URL, restored deleted keys

- ID: erasure-9
- State: fixed
- Found by: a model developer's review
- Test: `export_of_a_copy_with_writes_of_its_own_is_refused` in `crates/tierkv/tests/process/bulk/exports.rs`, and the defect `IgnoreBranch` in `tests/model/src/ledger.rs`

## Symptom

A copy had taken writes of its own, and was exported under the same bucket, prefix and endpoint as the cluster uses. The import kept rows that the cluster had deleted since the copy. By reading, so did the export of a backup from the part of the history that a rollback discarded.

## Cause

The export's time is recent, and its batch numbers belong to another history, so neither shows that it lacks the delete.

## Fix

Each activation, and each repair that adds a batch, records a random ID for its batches in the manifest. An export names the ID of its last batch, and both importers compare it with the cluster's before the first write.
Exports that an earlier release wrote have no ID and are not checked, nor are two histories that only earlier releases wrote.

## Cost

A manifest grows by about 15 bytes for each owner that wrote, up to 8 KB.
A valid export needs `--accept-lost-deletes` once a namespace has had 512 further such owners, or an owner of an earlier release after one of this release, or if a repair has lost the manifest of the exported batch's activation.
