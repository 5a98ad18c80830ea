# The endpoint refused the writes of a pipeline whose large replies were read late

- ID: test-endpoint-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `unread_replies_do_not_delay_a_write_with_a_small_reply` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

A `DEL` behind 8 MiB of unread replies got `UNAVAILABLE` after 3 s.

## Cause

The [limit on replies](forwarded-write-replies-unbounded.md) delayed every write.

## Fix

It delays only transactions, and writes that can return a value.

## Cost

Those are still refused if the client reads nothing for `write_timeout`, as on the cluster port.
