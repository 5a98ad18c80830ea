# A contended backlog is very slow, and its writes to deleted keys can fail

- ID: 0.3/serving-check-1, 0.3/serving-check-2, 0.3/serving-check-3
- State: open; a cost of the fix of [the abandoned backlog](abandoned-backlog.md)
- Found by: an independent model tester
- Test: expected to fail: `known_bug_backlog_beside_deletes_of_its_keys_gets_no_error` and `known_bug_backlog_beside_overwrites_keeps_half_of_its_rate` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

A stream without a limit on unanswered writes falls to under 1,000 writes a second beside about 270 overwrites or deletes of its keys a second. For scripts, deletes of other keys suffice.
Beside deletes, some writes get `UNAVAILABLE`: 142 of 400,000 with `valkey-cli --pipe`. Clients with at most 20,000 unanswered writes were not affected. 0.3.0 had neither effect.

## Cause

Each conflict costs a hold of 250 ms, which covers only the conflicts before its start, and buffers 4 MiB. At 64 MiB no hold can read. The node cannot tell a direct connection from a proxy.

## Fix

At first such a write failed the rest of its stream, about 200,000 of the 400,000. Now only that write fails. Running it instead would let an abandoned stream restore the key behind haproxy.
