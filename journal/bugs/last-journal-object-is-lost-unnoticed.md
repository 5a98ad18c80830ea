# The deletes of an epoch's last journal object return if the backup loses it

- ID: 0.3/leads-14
- State: open
- Found by: an independent model tester of 0.3.0
- Test: the expected failure `test_known_bug_loss_of_the_last_journal_object_is_detected` in `tests/known_bugs/test_backups.py`

## Symptom

The backup lost the newest journal object of an owner before a pass. `promote` reported every acknowledged delete, and the deleted key was readable.

## Cause

Only [the next section of the same epoch](lost-journal-object-is-undetected.md) names a journal object. Objects that 0.3.0 wrote name none.

## Fix

Not tried. It needs a second upload for each delete, or a read of the source, which a promotion must not depend on.
