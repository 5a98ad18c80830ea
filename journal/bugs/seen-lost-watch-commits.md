# A transaction commits without its `WATCH`, although a running node saw the connection close

- ID: 0.3/connectors-3
- State: open
- Found by: an independent model tester
- Test: the expected failures `test_known_bug_resent_transaction_does_not_commit_after_its_abort`, `test_known_bug_lost_watch_refuses_a_transaction_of_other_keys`, `test_known_bug_second_watch_of_a_declared_client_does_not_hide_a_lost_one` in `tests/known_bugs/test_transactions.py`

## Symptom

The cluster client of redis-py 7 restored deleted keys in three ways:

- The nil reply of an aborted `EXEC` was lost, and the resent transaction committed.
- The resent transaction did not name the watched key, as with a version or lock key.
- A declared client reconnected between two `WATCH` commands.

## Cause

`EXEC` ends the watch before its reply is sent, so the close reports no loss. A loss refuses only a transaction of the same keys. A declared connection's loss is not recorded.

## Fix

Not tried. A declared client that names all keys in one `WATCH` is safe.
