# The `ONCE` examples reported a refusal by one node as the outcome of a write

- ID: u-clients-3
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_a_write_is_repeated_at_the_connection_limit`, `test_a_refusal_by_one_node_is_no_outcome` and `test_javascript_sends_nothing_after_its_timeout` in `tests/clients/test_once_examples.py`; `test_a_refusal_by_one_node_is_no_outcome_of_a_repeat` and `test_a_refused_handshake_is_no_result_of_a_submit` in `tests/clients/test_async_failures.py`

## Symptom

After `INDETERMINATE`, a repeat got `ERR max number of clients reached`. With all four libraries the example reported that as a failed write, although the first attempt may have applied.
With ioredis, the call outlasted its timeout while no node was reachable.

## Cause

Every `ERR` counted as final. The package did so too, except for the connection limit. It also took an error of the connection handshake for the result of a submit,
so the `ERASE` behind it ran, and the replay restored the key. ioredis queues and resends a command without a time limit, and the example checked its deadline only between attempts.

## Fix

The examples retry at the connection limit. They and the package report an unknown outcome for the other `ERR` replies that depend on the node. A refused handshake fails a submit like a refused login.
The JavaScript example aborts its attempt at the timeout. ioredis cannot withdraw a command, so the example encodes it as `PING` from then on.

## Cost

In the examples, a misspelled command has an unknown outcome, whose cause names the error. So has a request of over 64 MiB, also in the package. Copies of the examples must be replaced.
