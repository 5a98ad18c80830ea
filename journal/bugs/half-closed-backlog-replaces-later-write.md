# After ioredis's `disconnect()`, its backlog replaces later writes

- ID: 0.3/clients2-4
- State: fixed while the node has memory to spare
- Found by: an independent model tester of client libraries
- Test: `half_closed_backlog_replaces_no_later_write` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

ioredis sent 80,000 `SET`s in a store stall, and disconnected after 0.5 s. Another client then overwrote 50 of the keys, and 30 got the abandoned value.

## Cause

ioredis closes only its sending half. Its FIN waited behind 2 MB, and its socket acknowledged later replies, which the node took as evidence that it had not closed.

## Fix

If the connection has named that library, every conflict of a backlog causes the hold of rule A9, whose read reaches the FIN.
The same for all clients would slow each contended backfill from its start.

## Cost

A contended backlog of ioredis is slowed from its start. Once an eighth of the client buffers is used, a hold reads only 512 KiB, and can miss the FIN. So can a client that closes in this way and names no library.
