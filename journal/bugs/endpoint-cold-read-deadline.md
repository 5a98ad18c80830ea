# On the endpoint, cold reads took 3 to 9 s to fail in an outage

- ID: history-8, cluster-8, clients-11, test-order-2
- State: fixed
- Found by: four independent model testers
- Test: `long_cold_pipeline_finishes_on_a_slow_store_and_fails_in_time_on_a_hung_one` and `cold_read_of_many_slots_fails_in_time_on_a_hung_store` in `crates/tierkv-server/tests/server/failures.rs`; `reads_that_wait_for_a_queued_renewal_share_one_read_timeout` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

Each 512 keys of a fetch took another 1.5 s.

## Cause

The owner knew neither the wait at the entry node nor that within the message, and the entry node did not recognize the owner's errors as failed loads.

## Fix

A message has a backlog like a connection. A forwarded read carries what is left of its load timeout, in a field that limits neither cached reads nor the wait for an owner.

## Cost

Peer links have one new optional field.
