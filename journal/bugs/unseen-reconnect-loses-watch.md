# An undeclared client loses its `WATCH` in a reconnect that no running node has seen

- ID: 0.3/N3
- State: open
- Found by: a review of the manual and the journal
- Test: the expected failure `test_known_bug_undeclared_watch_outlasts_a_restart_of_all_nodes` in `tests/known_bugs/test_transactions.py`

## Symptom

The only node restarted between `WATCH` and `EXEC`. redis-py resent the transaction without its watch, and restored a deleted key.

## Cause

On a new connection, that transaction equals one that never had a watch. Only the nodes' memory holds lost watches.

## Fix

None is known for an undeclared client. A declared one gets `NOWATCH`.
