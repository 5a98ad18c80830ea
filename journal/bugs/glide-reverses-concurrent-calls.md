# After a move, the asyncio client of GLIDE reverses concurrent calls

- ID: o-serving-2, o-serving-3
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `direct_glide_write_that_equals_a_later_redirected_one_overtakes_the_earlier_ones` and the expected failure `glide_write_that_is_resent_after_a_later_one_fails_between_live_nodes` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

After a graceful restart, `gather(set(key), delete(key))` succeeded and left the key set, for 27 of 30 clients.

## Cause

valkey-glide 2.7.0 usually resends redirected calls in reverse order.

## Fix

Where redirects are reported, which is for two minutes after a node has crashed or left, [the check of a resend's turn](equal-glide-write-passes-as-resend.md) refuses the overtaken writes.
While all nodes run, they are not reported, and the bug is open. Reporting them always was not built: every rolling restart would then fail GLIDE's writes of shared keys, [as it does those of redis-py](order-check-refuses-independent-writes.md).

Await each call of a key, or use a batch or the endpoint.

## Cost

In those two minutes, writes whose order does not matter fail too: the first of two concurrent `HSET`s of different fields got `UNAVAILABLE` for 28 of 30 clients (o-serving-2).
