# A paused `backup` uploaded erased rows after their receipts were complete

- ID: backup-paused
- State: fixed
- Found by: an independent model tester of the backup
- Test: `backup_that_was_paused_during_an_erasure_uploads_no_erased_data` in `crates/tierkv/tests/process/backup.rs`

## Symptom

One of two `backup` processes was paused during an upload, and the other confirmed an erasure. After its resumption, the first stored the erased bytes in the second bucket, until its next attempt deleted them.

## Cause

Nodes and bulk imports stop their uploads before erasure's wait ends. A pass had no such limit.

## Fix

A pass uploads only under a lease, which each read of the source's head renews unless it shows a later erasure merge (Z7). A fixed time limit would have stopped every long copy under a short `erasure_deadline`.

## Cost

One more read of a head for each 64th of `erasure_deadline` that a namespace's copy takes, and at most every 15 minutes with a long deadline. A merge during a copy restarts it, and the copied objects are kept.
