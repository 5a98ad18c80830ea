# The Python package kept writing to an isolated node

- ID: 0.3/clients-8
- State: fixed
- Found by: an independent model tester
- Test: `test_writes_leave_a_node_that_reaches_no_owner` in `tests/clients/test_hedged_fetches.py`

## Symptom

The entry node lost its peers and the store. Each write raised `IndeterminateError` after 30 s, although two other URLs worked.

## Cause

The package left a node only after a connection error, and an isolated node answers.

## Fix

If every write of a batch gets `UNAVAILABLE` or `INDETERMINATE`, the queue closes its connection. The next one prefers another URL.

## Cost

During an outage of the store, each attempt opens a connection. A new writer may first try the isolated node once.
