# A read took 1.2 s with a `CLIENT READTIMEOUT` of 20 ms

- ID: engine-5
- State: fixed
- Found by: an independent model tester's review
- Test: `read_timeout_of_the_client_bounds_the_wait_for_an_earlier_read` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

Behind an `MGET` that had timed out, the `GET` of a key with a queued renewal waited until a cold row had loaded.

## Cause

Such reads choose their state in order. The failed read kept its turn while its load continued in the background, and the wait for a turn had no deadline.

## Fix

The client's read timeout now ends that wait.

## Cost

None.
