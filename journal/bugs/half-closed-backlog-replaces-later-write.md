# After ioredis's `disconnect()`, its backlog replaces later writes

- ID: 0.3/clients2-4
- State: partly fixed, while the node has memory to spare
- Found by: an independent model tester of client libraries
- Test: `half_closed_backlog_replaces_no_later_write`, and the expected failures `known_bug_half_closed_backlog_replaces_no_later_write_with_small_client_buffers` and `known_bug_half_closed_backlog_of_an_unknown_library_replaces_no_later_write`, in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

ioredis sent 80,000 `SET`s in a store stall, and disconnected after 0.5 s. Another client then overwrote 50 of the keys, and 30 got the abandoned value.

## Cause

ioredis closes only its sending half. Its FIN waited behind 2 MB, and its socket acknowledged later replies, which the node took as evidence that it had not closed.

## Fix

If the connection has named that library, every conflict of a backlog causes the hold of rule A9, whose read reaches the FIN.
The same for all clients would slow each contended backfill from its start.

A hold that always reads 4 MiB, and otherwise refuses the write, was tried in a temporary build. With 512 MiB, four healthy pipelines of the same keys got 14,000 `UNAVAILABLE` and 82,000 `OOM` replies. They [fail there with 512 KiB too](slow-contended-backlog-exhausts-buffers.md), but that rule needs eight times the memory for each connection, so it was not kept.
ioredis destroys its socket 2 s after `disconnect()`, so a hold of that length would need no memory. It would outlast a slot's reservation, and so never end on a hot key; it was not built.

## Cost

A contended backlog of ioredis is slowed from its start. Once its input and the other connections use an eighth of the client buffers, a hold reads only 512 KiB, and can miss the FIN. So can a client that closes in this way and names no library.
