# A node exited if it restarted during an outage or wrong 404s

- ID: K27
- State: fixed
- Found by: the project's own fault runs
- Test: `node_that_restarts_during_a_store_fault_waits_for_its_end` in `tests/simulation/tests/simulation/takeovers.rs`

## Symptom

The process exited after 30 s, and stayed down without a supervisor.

## Cause

`start_timeout` applied to every start.

## Fix

Unless `start_timeout` is set, a node whose cache directory shows an earlier start retries until the store returns. With an empty directory the limit remains, because a wrong setting is then the likelier cause.

## Cost

A restart with a wrong endpoint logs its error every second, and does not exit.
