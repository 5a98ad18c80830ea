# Behind a proxy, an abandoned backlog that has been contended replaces later writes

- ID: 0.3/serving-check-5
- State: open
- Found by: an independent model tester, who checked the fix of [the abandoned backlog](abandoned-backlog.md)
- Test: expected to fail: `known_bug_contended_backlog_behind_a_proxy_replaces_no_later_write` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

A client streams writes through the shipped haproxy, without a limit on unanswered ones, while another overwrites some of its keys. After several seconds it closes, and writes 30 keys elsewhere. All 30 get the abandoned value.

## Cause

Each hold reads 4 MiB so that the proxy can pass on a reset (A9). Once 32 MiB are buffered, or the client buffers are half full, the hold behind an overwrite skips that read, and the proxy's acknowledgements release the write.

## Fix

None yet. Refusing the write, as behind a delete, would fail every long backfill that shares a key with another writer, also on direct connections. That was argued, not built.
Small socket buffers in the proxy and the node would let a much smaller read suffice, and were not tried.
