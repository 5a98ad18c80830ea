# After a Python transaction with HINCRBYFLOAT, calls got other commands' replies

- ID: clients-2
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_transaction_with_a_float_returns_its_own_replies` in `tests/clients/test_client_failures.py`

## Symptom

`execute_transaction` raised `ValueError` although it applied. The next call on that connection got the reply of `EXEC`, so a `set` returned
before its commit.

## Cause

redis-py's plain pipeline applied the command's reply conversion to `QUEUED`, and returned the connection to its pool with a reply outstanding.

## Fix

`node_pipelines.py` sends and reads on the connection itself. It converts nothing, and closes any connection whose replies were not all read.

## Cost

None.
