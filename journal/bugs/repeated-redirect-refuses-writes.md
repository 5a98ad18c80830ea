# A slot's owner refused the writes of a redis-py client that never paused

- ID: w-clients-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

A slot moved away, and returned when its new owner stopped. All 40 writes of the next 8 s got `UNAVAILABLE`.

## Cause

The [longer repetition of redirects](long-pipeline-outlasts-redirect.md) relies on a withheld reply to make the client pause. The stopped node accepted no report of the redirect, and that error was not withheld.

## Fix

Such a write gets `TRYAGAIN`, which is withheld, and which redis-py resends in order.

## Cost

One write waits 50 ms.
