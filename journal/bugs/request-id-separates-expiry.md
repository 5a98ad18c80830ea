# On the endpoint, an outage separated a write from its `EXPIRE` if that had a request ID

- ID: t-history-4
- State: fixed
- Found by: an independent model tester of the core
- Test: `unread_replies_do_not_separate_a_write_from_an_expiry_with_a_request_id` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

Up to 25 rows in a run had no TTL. The client got an error for their `EXPIRE`.

## Cause

The limits of a connection took `ONCE` for a write that stores data, so they delayed the `EXPIRE` until it was too old.

## Fix

They use the kind of the wrapped command.

## Cost

None
