# With exhausted client buffers, the endpoint refuses the `EXPIRE` of an applied write

- ID: q-core-3
- State: open
- Found by: an independent model tester of the core
- Test: the expected failure `known_bug_read_window_does_not_separate_writes_from_their_expiries` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

With a `memory_limit` of 512 MiB, 100 connections each sent 100 `INCR`s, and 20 ms later a `GET` of 50 kB and an `EXPIRE` for each slot. 1,000 to 4,600 of the 10,000 `EXPIRE`s got `UNAVAILABLE`, which left their rows without a TTL. On idle cores, `6855737` refused none.

## Cause

A restricted read window [postponed each read, and with it the write behind it](read-window-fails-writes.md).

## Fix

The longer wait for an owner leaves 180 to 2,000 refusals.

Exempting the reads before such an `EXPIRE` from the window was built and undone. Eight of nine rounds of that load then had no error, but with 400 rows for each connection it was worse:

| Build | Entry node's peak, MiB | Refused `EXPIRE`s of 40,000, in two rounds |
|---|---|---|
| With the window | 225 | 1,552 and 9,543 |
| With the exemption | 1,038 | 14,424 and 21,126 |
| `6855737`, without the window | 850 | 13,595 and 9,492 |

Send each `EXPIRE` directly behind its write, or both in a transaction.

## Cost

None.
