# Behind a proxy, an abandoned backlog that has been contended replaces later writes

- ID: 0.3/serving-check-5
- State: fixed
- Found by: an independent model tester, who checked the fix of [the abandoned backlog](abandoned-backlog.md)
- Test: `contended_backlog_behind_the_balancer_replaces_no_later_write` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

A client streams writes through the shipped haproxy, without a limit on unanswered ones, while another overwrites some of its keys. After several seconds it closes, and writes 30 keys elsewhere. All 30 get the abandoned value.

## Cause

Each hold reads 4 MiB so that the proxy can pass on a reset (A9). Once 32 MiB are buffered, or the client buffers are half full, the hold behind an overwrite skips that read, and the proxy's acknowledgements release the write.

## Fix

No hold skips its read. The shipped haproxy has small socket buffers, so that 512 KiB suffice, and [one hold covers many writes](contended-backlog-is-slow-or-refused.md). A write whose hold has no memory is refused.

## Cost

The balancer needs the new `haproxy.cfg`. See also [the remaining refusals](slow-contended-backlog-exhausts-buffers.md).
