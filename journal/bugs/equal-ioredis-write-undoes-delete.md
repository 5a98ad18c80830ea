# After a crash, an ioredis pipeline that repeats a write can restore its deleted key

- ID: p-serving-4
- State: open
- Found by: an independent model tester of the fixes
- Test: the expected failure `direct_ioredis_write_that_equals_the_first_redirected_one_is_no_resend` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

Under kills and pauses, `DEL`, `SET`, `SET`, `DEL` left 3 of 1,139,550 keys set, without an error. `SET`, `DEL` left none of 1,188,471.

## Cause

All four commands got `MOVED`, and were then resent to random nodes. Probably the owner took a write for the resend of an equal one, as the test shows it can; that was not confirmed for these keys.

## Fix

The [check of a resend's turn](equal-direct-write-passes-as-resend.md) already applies to ioredis. No rule at the owner can tell two equal writes apart. Use `multi()`, or the endpoint.

## Cost

None.
