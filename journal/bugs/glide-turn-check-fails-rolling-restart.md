# A rolling restart failed the writes of threads that share a GLIDE client and a key

- ID: o-serving-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `concurrent_glide_writes_of_a_key_succeed_after_a_graceful_stop` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

Two threads got `UNAVAILABLE` for 10 to 39 writes in a rolling restart. No release had this bug.

## Cause

GLIDE [resends concurrent calls in reverse order](glide-reverses-concurrent-calls.md), and [the check of a resend's turn](equal-glide-write-passes-as-resend.md) also applied after a graceful stop.

## Fix

For GLIDE, it applies only for two minutes after a crash.

## Cost

After a graceful stop, a repeated write can still hide a split pipeline.
