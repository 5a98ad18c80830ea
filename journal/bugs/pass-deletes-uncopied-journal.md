# A pass deleted journal objects whose batches it had not copied

- ID: 0.3/backup-6
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `pass_behind_a_torn_head_keeps_the_journal_of_the_last_commit` and `corrupt_journal_object_is_reported_and_blocks_no_copy` in `crates/tierkv/tests/process/backup/content.rs`; the model's defect `DeleteUncopiedJournal`

## Symptom

After a crash, the newest manifest was torn. A pass copied the older one and deleted the journal, so a promotion undid the last acknowledged `ERASE`.

## Cause

A pass deleted every object that it had listed before it read the source. That assumes that the source never lacks a published batch.

## Fix

A pass downloads each listed object, and deletes it only if a promotion would take nothing from it. Otherwise it fails (Z3). This check replaces the model's defect `ListJournalAfterCopy`, which it makes harmless.

## Cost

Up to 20 downloads a second for each node that deletes. A corrupt journal object stays until an operator deletes it; passes continue, but confirm no erasure.
