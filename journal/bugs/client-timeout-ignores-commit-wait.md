# `CLIENT READTIMEOUT` did not bound a read that waited for another client's commit

- ID: test-order-lead-1
- State: fixed
- Found by: an independent model tester of the expiry and `FLUSHALL` fixes, by reading
- Test: `read_timeout_of_the_client_bounds_the_wait_for_a_commit` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

A read of expired data that a queued write had used waited up to `read_timeout`, whatever its connection's timeout.

## Cause

That timeout applied only to loads.

## Fix

It also ends the wait for the commit. The same test covers a second lead: a read of a key that a transaction only wrote did not look for that transaction's dependency.

## Cost

None
