# The Python Client did not follow a failover from an isolated node

- ID: test-python-9
- State: fixed
- Found by: an independent model tester of the Python package
- Test: `test_a_write_leaves_an_isolated_node` in `tests/clients/test_client_failures.py`

## Symptom

A node lost its peers and the store, but not its clients. `incrby` retried on it for 33 s, although another node owned the slot.

## Cause

redis-py reloads no slot map after `UNAVAILABLE` or `INDETERMINATE`, and version 7 always asks the first node of its map.

## Fix

Every transient error reloads the map, and the failed node is asked last. After a redirect, the redirecting node is asked first.
redis-py 8 ignores that order and asks a random node, so it can need a few attempts.

## Cost

One `CLUSTER SLOTS` for each failed attempt.
