# With exhausted client buffers, the endpoint refuses the `EXPIRE` of an applied write

- ID: q-core-3
- State: fixed
- Found by: an independent model tester of the core
- Test: `read_window_does_not_separate_writes_from_their_expiries` in `crates/tierkv-server/tests/server/proxy_memory.rs`

## Symptom

With a `memory_limit` of 512 MiB, 100 connections each sent 100 `INCR`s, and 20 ms later a `GET` of 50 kB and an `EXPIRE` for each slot. 1,000 to 4,600 of the 10,000 `EXPIRE`s got `UNAVAILABLE`, which left their rows without a TTL. On idle cores, `6855737` refused none.

## Cause

A restricted read window [postponed each read, and with it the write behind it](read-window-fails-writes.md).

## Fix

Credit has replaced the window (F8), and an `EXPIRE` no longer waits for the commit of its write (F5).

Exempting the reads before an `EXPIRE` from the window had failed: the entry node peaked at 1,038 MiB instead of 225 MiB, and refused more of them. See [the pipeline](../pipeline-order.md).
