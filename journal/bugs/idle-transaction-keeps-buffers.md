# Idle connections with an open `MULTI` held all client buffers

- ID: test-clients-7
- State: fixed
- Found by: an independent model tester of the clients
- Test: `idle_transaction_does_not_keep_scarce_client_buffers` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

Other clients got `OOM` for as long as those connections stayed open.

## Cause

Only a partial request or unsent replies started the eviction timer.

## Fix

So do over 64 KiB of queued commands or watched keys, while the connection exceeds its share of scarce buffers.

## Cost

None
