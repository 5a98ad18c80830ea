# A committed transaction can count as a lost watch, and fail other clients' transactions

- ID: 0.3/last-check-1
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_committed_transaction_is_no_lost_watch` in `tests/known_bugs/test_transactions.py`

## Symptom

A watched `EXEC` of redis-py 7's cluster client committed, and the client closed. Unwatched transactions of that library in the same slot then got `NOWATCH`, once for each connection. Nothing was lost.

## Cause

[The count of lost watches](pooled-connection-passes-lost-watch.md) takes an `EXEC` for aborted if the output ends like a nil. So does a reply whose last value ends in `_`, or is a RESP3 nil.

## Fix

None yet. The reply's outcome should be recorded when it is rendered.
