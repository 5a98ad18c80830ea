# Client on redis-py 8 and the GLIDE example stopped retrying, and lost the request ID

- ID: clients-8
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_write_is_repeated_while_no_node_is_reachable` in `tests/clients/test_client_failures.py`

## Symptom

With all nodes down for 4 s, the call failed after at most 2 s, without a request ID, although its increment had applied.

## Cause

The client compared the exception's exact class, and redis-py 8 raises a subclass. The example listed the errors to retry, and lacked one of GLIDE's.

## Fix

The client follows the cause of any `RedisClusterException`. The example lists the final replies instead, and ends with an `IndeterminateError`.

## Cost

The example imports the `tierkv` package.
