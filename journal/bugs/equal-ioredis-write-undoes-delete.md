# After a crash, an ioredis pipeline that repeats a write can restore its deleted key

- ID: p-serving-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Under kills and pauses, `DEL`, `SET`, `SET`, `DEL` left 3 of 1,139,550 keys set, without an error. `SET`, `DEL` left none of 1,188,471.

## Cause

All four commands got `MOVED`, and were then resent to random nodes. Probably the owner took a write for the resend of an equal one, as the test shows it can; that was not confirmed for these keys.

## Fix

The [check of a resend's turn](equal-direct-write-passes-as-resend.md) already applies to ioredis. No rule at the owner can tell two equal writes apart. Use `multi()`, or the endpoint.

## Cost

None.

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
