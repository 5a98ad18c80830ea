# A former owner uploaded an erased row to the backup after the receipt was complete

- ID: backup-late-journal
- State: fixed
- Found by: an independent model tester of the promises
- Test: `former_owner_uploads_no_erased_row_once_it_reaches_the_backup_again` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

A node could not reach the second bucket, and its namespace moved. The new owner erased a key. When the node reached that bucket again, it stored the key's row, which stayed until the next pass. No read returned it.

## Cause

A failure dropped the queued rows of a fenced namespace, but not those of the upload that was being repeated.

## Fix

Each repetition omits the sections of dropped queues, and a purge fails while a fenced queue has rows. The journal also shares the node's upload gate, which stops a replaced process after a pause.

## Cost

None.
