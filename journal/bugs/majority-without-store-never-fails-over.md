# No failover happens if most storage nodes lose the store

- ID: 0.3/cluster-13, 0.3/cluster-14
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_majority_that_loses_the_store_fails_over` in `tests/known_bugs/test_failovers.py`

## Symptom

Three of four nodes lost the store, or two of three beside an entry-only node. Their namespaces took no write for the whole 45 s, and those nodes stayed `active`.

## Cause

One witness that still reaches the store suffices only while at most three nodes are live, entry-only nodes included.

## Fix

Not tried.
