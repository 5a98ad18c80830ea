# After a move, the asyncio client of GLIDE reverses concurrent calls

- ID: o-serving-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

After a graceful restart, `gather(set(key), delete(key))` succeeded and left the key set, for 27 of 30 clients.

## Cause

valkey-glide 2.7.0 usually resends redirected calls in reverse order.

## Fix

For two minutes after a crash, [the check of a resend's turn](equal-glide-write-passes-as-resend.md) refuses the overtaken writes.
Otherwise the bug is open. The check was tried after graceful stops too, and [failed independent writes in a rolling restart](glide-turn-check-fails-rolling-restart.md).

Await each call of a key, or use a batch or the endpoint.

## Cost

In those two minutes, writes whose order does not matter fail too: the first of two concurrent `HSET`s of different fields got `UNAVAILABLE` for 27 of 30 clients.

## Resolution

Since release 0.3.0, [no write is redirected](../write-routing.md). The client also reorders concurrent calls on one Valkey, which is a limit of that library.
