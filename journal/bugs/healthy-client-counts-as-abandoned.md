# Two guards refuse healthy clients

- ID: 0.3/N43
- State: no fix exists
- Found by: the design of the guards
- Test: the expected failures `known_bug_client_that_closes_without_reading_keeps_its_write` in `crates/tierkv-server/tests/server/delete_holds.rs`, and `known_bug_new_cluster_client_of_redis_py_7_commits_a_minute_after_a_crash` in `lost_watches.rs` beside it

## Symptom

- An idle client sends a `SET` and closes without reading. If another connection has deleted that key since its last reply, the write is dropped. Valkey applies it.
- For two minutes after a crash, the first transaction of a new redis-py 7 cluster connection can get `NOWATCH`, although it never had a watch.

Without a conflict, three nodes applied all of 1, 100 and 5,000 writes whose client closed at once. Of 100,000 they applied 85,630. A close with unread replies is a reset, which discards the input that the client has not sent.

## Cause

In each case the node gets exactly the bytes that a dangerous client sends.

- A proxy delivers a write that timed out before the delete, and then the close, at the same times (A8).
- redis-py 7 reconnects after the crash and sends its transaction without the `WATCH` that the crashed node held (W11).

## Fix

Any rule that applies the healthy request also applies the other one, and so restores a deleted key. The tests of those two cases are next to the expected failures, and differ only in what the client did before it sent.
So the client must supply the difference: it reads the reply to its last write, or repeats a transaction that gets `NOWATCH`, as `tierkv.Client` does.

## Cost

None.
