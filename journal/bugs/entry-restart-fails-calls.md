# On the shard port, a restart of the entry node fails calls of some libraries

- ID: 0.3/N37, 0.3/N58
- State: no fix exists
- Found by: an independent model reviewer of weakened tests
- Test: the expected failure `test_a_rolling_restart_is_invisible_on_the_shard_port`, and `test_a_restart_of_the_entry_node_fails_only_calls_that_did_not_run`, in `tests/clients/test_rolling_restart.py`

## Symptom

In a rolling restart behind a load balancer, libraries other than redis-py can fail a call with a connection error. The call has not run.

## Cause

A process that exits must close its connections. It does so between pipelines, but a library can send its next call before it has seen the close, and does not repeat it.

## Fix

None exists in the server: the protocol has no message that makes these libraries reconnect. On the direct port a redirect moves them first, but they then reorder writes, which is why that port refuses writes by default.
