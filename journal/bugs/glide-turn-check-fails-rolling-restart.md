# A rolling restart failed the writes of threads that share a GLIDE client and a key

- ID: o-serving-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Two threads got `UNAVAILABLE` for 10 to 39 writes in a rolling restart. No release had this bug.

## Cause

GLIDE [resends concurrent calls in reverse order](glide-reverses-concurrent-calls.md), and [the check of a resend's turn](equal-glide-write-passes-as-resend.md) also applied after a graceful stop.

## Fix

For GLIDE, it applies only for two minutes after a crash.

## Cost

After a graceful stop, a repeated write can still hide a split pipeline.
