# A watched redis-py transaction with `ONCE` committed, but raised an error if its `EXEC` had waited

- ID: 0.3/clients4-1
- State: fixed
- Found by: an independent model tester of clients
- Test: `test_once_keeps_its_element_if_a_watched_transaction_waits` in `tests/known_bugs/test_transactions.py`

## Symptom

On the direct port, the `EXEC` of an undeclared redis-py client waited 250 ms behind another client's `DEL`. It committed, and the library raised "Wrong number of response items".

## Cause

A blocked `EXEC` runs again, and decided again whether its reply needs [an element for `ONCE`](once-shifts-transaction-replies.md). Its watches had moved into the transaction by then, so it counted as unwatched.

## Fix

The first decision stays.

## Cost

None.
