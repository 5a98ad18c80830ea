# The endpoint reported an owner's `OOM` as `EXECABORT`

- ID: t-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: `transaction_that_its_owner_refuses_gets_the_error_of_the_owner` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

While an owner's client buffers were full, a transaction of 70 KB got `QUEUED` for each command, and then `EXECABORT`. `AsyncClient` took that as final and ran the `ERASE` behind it. The replay then restored 20 of 20 erased keys.

## Cause

The entry node queues a transaction itself, and the owner returned only the reply to its `EXEC`.

## Fix

The owner returns the first error of a forwarded transaction.

## Cost

None.
