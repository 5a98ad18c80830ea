# After a join, execute_batch passed its 30 s limit

- ID: clients-13, test-python-10
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_batch_with_a_stale_slot_map_is_resent_as_a_pipeline` in `tests/clients/test_client_failures.py`

## Symptom

A batch of 3,000 writes took 77 s instead of 0.3 s.

## Cause

redis-py's cluster pipeline resends each redirected command alone, at one commit each.

## Fix

An attempt sends one plain pipeline to each node, and reloads the slot map after a transient error.
Three redirects are followed even with a `retry_timeout` of 0; a second model tester found that the first fix followed none.

## Cost

None.
