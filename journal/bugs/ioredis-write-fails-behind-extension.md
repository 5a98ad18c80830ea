# After a crash, the write behind `ONCE` or `ERASE` in a redirected ioredis pipeline failed

- ID: q-clients-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With a stale slot map, the `EXPIRE` behind a `ONCE` got `UNAVAILABLE`, although both were resent in order. No release had this bug.

## Cause

[An earlier fix](order-check-refuses-ioredis-extensions.md) stopped reporting the redirects of these commands, so each resend counted as a direct write that had overtaken the rest of its pipeline.

## Fix

Their redirects are reported like any other. Only the refusal is left out, [also if the report fails](ioredis-extension-fails-with-its-report.md).

## Cost

For two minutes after a crash, each such redirect takes a round trip to the owner.
