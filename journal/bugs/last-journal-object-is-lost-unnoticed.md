# The deletes of an epoch's last journal object return if the backup loses it

- ID: 0.3/leads-14
- State: partly fixed, for one lost object; no fix exists for the loss of everything that the last upload wrote
- Found by: an independent model tester of 0.3.0
- Test: `promotion_keeps_the_deletes_of_a_lost_or_corrupt_last_journal_object` in `tests/simulation/tests/simulation/backups.rs`; `test_loss_of_the_last_journal_object_undoes_no_delete` and the expected failure `test_known_bug_loss_of_the_whole_journal_is_detected` in `tests/known_bugs/test_backups.py`

## Symptom

The backup lost the newest journal object of an owner before a pass. `promote` reported every acknowledged delete, and the deleted key was readable.

## Cause

Only [the next section of the same epoch](lost-journal-object-is-undetected.md) names a journal object. Objects that 0.3.0 wrote name none.

## Fix

Each upload stores two equal objects at once, and its deletes wait for both (Z11). A reader takes the first intact one, so a lost or corrupt object costs nothing. Release 0.3.0 reads and collects both.
A small object that only names the upload would have to follow it, which adds a round trip to each delete. Sent at once, it would report a gap after a crash between the two.

If both objects are lost, the backup has the bytes that it had before the delete.

## Cost

The nodes' PUTs and bytes to the backup double, and a delete waits for the slower of two PUTs. A pass lists and deletes twice as many journal objects, and reads as many as before.
