# Backfills of different keys hold each other, and fail

- ID: 0.3/clients3-3
- State: fixed; it was a side effect of the fix of [the abandoned backlog](abandoned-backlog.md)
- Found by: an independent model tester of client libraries
- Test: `backfills_of_different_keys_need_no_hold` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`; `recently_evicted_writes_count_only_for_their_keys` in `crates/tierkv-server/src/connection/recent_writes.rs`

## Symptom

Eight redis-py clients each pipelined 100,000 `HINCRBY`s of their own keys to nodes of 512 MiB. 16% were refused, and 0.3.0 refused none.

## Cause

A bucket of the table of recent writes has three entries, so a few thousand writes overflow some buckets, and their keys count as overtaken. That recurred before each hold of rule A9 had ended. The holds then filled the client buffers.

## Fix

Each bucket keeps the fingerprints of its last 32 evicted entries. With 512 MiB, false conflicts then begin after about 140,000 writes, so one hold lasts for seconds.
A connection also frees the buffer of a finished check while the client buffers are scarce. The tester's case then had no error, and took 19 s.

A wait of 1.5 s for a check's memory, instead of 500 ms, was not kept: senders timed out, so their libraries would resend.

## Cost

The table takes 2.4% of the write queue's limit instead of 0.8%, and at most 18.4 MiB. An evicting write stores 8 more bytes. A backfill still needs a hold for each turnover of the table, and [can get errors](slow-contended-backlog-exhausts-buffers.md) if that has no memory.
