# A script's error text can change the outcome in the audit log

- ID: 0.3/audit-check-1
- State: open
- Found by: an independent model tester
- Test: `test_known_bug_error_text_of_a_script_does_not_change_the_audit_outcome` in `tests/known_bugs/test_users.py`

## Symptom

A committed transaction erased a key, and ran the script `return {{err='INDETERMINATE text'}}`. Its audit line had the outcome `INDETERMINATE` instead of `ok`.

## Cause

A split transaction can fail in some of its slots, so the log [searches the reply for that error](stored-value-changes-audit-outcome.md), at any depth. It cannot tell a script's error from the server's.

## Fix

None was tried. The outcome would have to come from the commit instead of the reply.

## Cost

None.
