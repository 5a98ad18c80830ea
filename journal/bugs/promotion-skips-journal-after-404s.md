# `promote` skipped a journal object after wrong 404s

- ID: 0.3/backup-5
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `promotion_reads_a_journal_object_again_after_wrong_404s` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

After five wrong 404s on one journal object, `promote` exited 0, deleted the object, and its deletes were undone.

## Cause

One result stood for both a 404 and a damaged upload. A later request found the object, so it counted as a damaged upload.

## Fix

The two results are separate. An object counts as deleted only if twelve new listings omit it (Z6). Failing on both was rejected, because both are normal.

## Cost

Twelve listings for each object that a pass deletes during a read of the journal.
