# A declared client's committed transaction can end with `NOWATCH`

- ID: 0.3/N5
- State: open
- Found by: a review of the manual and the journal
- Test: the expected failure `test_known_bug_committed_transaction_of_a_declared_client_is_not_reported_as_refused` in `tests/known_bugs/test_transactions.py`

## Symptom

The reply of a committed `EXEC` was lost, and redis-py's cluster client resent the transaction. It got `NOWATCH`. A program that starts again at `WATCH` applies the transaction twice.

## Cause

The node cannot tell a resend from a first attempt whose watch was lost. The error's text says that the first copy may have run.

## Fix

Not tried. `ONCE` in the transaction prevents the second application.
