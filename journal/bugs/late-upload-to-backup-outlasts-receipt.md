# A late PUT stored erased bytes in the backup after `complete`

- ID: 0.3/backup-9, 0.3/backup-12, 0.3/backup-13
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `receipt_waits_for_late_uploads_to_the_backup` and `erasure_deletes_a_journal_object_that_arrives_after_the_promotion` in `tests/simulation/tests/simulation/backups/late_uploads.rs`

## Symptom

A journal or log PUT got 500, and applied 40 s later, after the receipt was complete. After a promotion, such a journal object stayed forever.

## Cause

With a short deadline, erasure fences late uploads instead of waiting, but only those of nodes to the cluster's bucket. No node listed `backup/journal/` in a promoted bucket.

## Fix

With a backup, or after a promotion, erasure waits `late_upload_window` before its last listing and pass. A promoted namespace also lists and deletes the journal (Z7). Fence objects were rejected: a pass deletes them, and a killed tool writes none.

## Cost

With a backup and a deadline below 4 hours, each receipt takes 30 minutes longer. With any deadline, so does the first one after the former bucket is forgotten.
