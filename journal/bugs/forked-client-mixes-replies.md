# After a fork, `fetch` returned the value of another key

- ID: 0.3/connectors-12
- State: fixed
- Found by: an independent model tester
- Test: `test_a_forked_process_cannot_use_inherited_connections` in `tests/clients/test_hedged_fetches.py`

## Symptom

Forked workers used the parent's `AsyncClient`. Some fetches of the parent got a worker's reply.

## Cause

Both processes read from the inherited connections.

## Fix

A pool that has opened a connection fails every request of another process with `RuntimeError`, and sends nothing. A client that was unused before the fork still works.

## Cost

One `getpid` for each pipeline.
