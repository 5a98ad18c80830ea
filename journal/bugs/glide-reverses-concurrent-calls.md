# After a move, the asyncio client of GLIDE reverses concurrent calls

- ID: o-serving-3
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `direct_glide_write_that_equals_a_later_redirected_one_overtakes_the_earlier_ones` and the expected failure `glide_write_that_is_resent_after_a_later_one_fails_between_live_nodes` in `crates/tierkv-server/tests/server/libraries.rs`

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
