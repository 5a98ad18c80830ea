# An abandoned `DEL` deleted a later `SET` after a failover, or after many other writes

- ID: history-3
- State: fixed
- Found by: an independent model tester of client histories
- Test: `abandoned_delete_does_not_undo_a_write_of_the_previous_owner` and `abandoned_delete_does_not_undo_a_write_that_left_the_table_of_recent_writes` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

The endpoint held a `DEL` whose client had closed, and the next owner ran it.

## Cause

Deletes ignored the time that stands for a previous owner's writes and for evicted entries.

## Fix

They respect it. An `EXPIRE` directly behind its own unanswered write is exempt, because that write may have caused the eviction. Evictions also do not count while the table shows that the connection wrote the key last.

## Cost

Unanswered deletes of a closed connection are dropped after a move, and on a busy node after a long idle time.
