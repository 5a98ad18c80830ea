# The repeat of an applied `ONCE` transaction got a null reply if its watched slot had moved

- ID: test-core-2
- State: fixed
- Found by: an independent model tester of the core
- Test: `lost_watch_is_an_error_for_a_transaction_with_a_request_id` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

A client that starts again with a new ID after a null reply applies the change twice.

## Cause

A lost watch was answered without a lookup of the request ID.

## Fix

Such an `EXEC` gets `UNAVAILABLE`, after which a client repeats the same ID.

## Cost

None
