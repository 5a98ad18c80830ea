# With exhausted client buffers, the endpoint refused the `EXPIRE` of an applied write

- ID: q-core-3
- State: partly fixed
- Found by: an independent model tester of the core
- Test: `read_window_does_not_separate_writes_from_their_expiries`, and for the owner's refusals the expected failure `writes_behind_postponed_reads_succeed_on_many_connections`, in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

With a `memory_limit` of 512 MiB, 100 connections each sent 100 `INCR`s, and 20 ms later a `GET` of 50 kB and an `EXPIRE` for each slot. 1,000 to 4,600 of the 10,000 `EXPIRE`s got `UNAVAILABLE`, which left their rows without a TTL. On idle cores, `6855737` refused none.

## Cause

A restricted read window [postponed each read, and with it the write behind it](read-window-fails-writes.md).

## Fix

The window neither postpones nor drops the reads before an expiry command that has waited for a write of its key. Eight of nine rounds then had no error.
In the other, 317 `EXPIRE`s were refused for their age. That was not traced; by the code, one that is admitted after the reply to its write is not exempt, and can meet the owner's refusals.

## Cost

The replies to those reads can exceed `client_buffer_limit`, as all replies could in `6855737`: by up to 512 of 64 KiB for each connection.
