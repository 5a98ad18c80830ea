# A transaction commits without its `WATCH`, although a running node saw the connection close

- ID: 0.3/connectors-3
- State: fixed
- Found by: an independent model tester
- Test: `test_resent_transaction_does_not_commit_after_its_abort`, `test_lost_watch_refuses_a_transaction_of_other_keys` and `test_second_watch_of_a_declared_client_does_not_hide_a_lost_one` in `tests/known_bugs/test_transactions.py`; `close_after_an_exec_refuses_the_slot_only_if_that_has_not_committed` in `crates/tierkv-server/tests/server/lost_watches.rs`

## Symptom

The cluster client of redis-py 7 restored deleted keys in three ways:

- The nil reply of an aborted `EXEC` was lost, and the resent transaction committed.
- The resent transaction did not name the watched key, as with a version or lock key.
- A declared client reconnected between two `WATCH` commands.

## Cause

`EXEC` ends the watch before its reply is sent, so the close reports no loss. A loss refuses only a transaction of the same keys. A declared connection's loss is not recorded.

## Fix

For that library, a close also reports a loss in the slot of the watch, which refuses an unwatched transaction of any of its keys. So does a close directly after a watched `EXEC` that has not committed.
A declared connection of that library reports its keys too, and is refused once for such a key that it does not watch.

Reporting every close after an `EXEC` would fail the other transactions of a program that opens a client for each job. That was argued, not built.

## Cost

For 60 s after such a loss, each connection of that library gets one `NOWATCH` for it, in an unwatched transaction of the slot.
A declared client whose transaction does not name the key of the lost `WATCH` is still not refused; it is safe with one `WATCH`.
