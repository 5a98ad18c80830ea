# With full client buffers, backfills time out in sending, and apply twice

- ID: 0.3/clients3-4
- State: partly fixed
- Found by: an independent model tester of client libraries
- Test: `backfills_that_have_filled_the_client_buffers_regain_their_share` in `crates/tierkv-server/tests/server/flow_control.rs`, and the expected failure `known_bug_backfill_sends_a_megabyte_within_a_client_timeout_while_the_buffers_are_full` beside it. For the socket's buffer, only a unit test in `crates/tierkv-server/src/connection/limits.rs`, because a burst depends on timing

## Symptom

24 redis-py clients each sent 13 MB of `HINCRBY`s to nodes of 512 MiB. Most timed out after 5 s in sending, and resent their pipelines. 0.3.0 does that too.

## Cause

With full buffers, a connection runs 32 writes for each commit. The kernel wakes a blocked sender only after about 1 MB has left, which then takes over 5 s.
The buffers stayed full, because a connection's queues kept their largest capacity until they were empty. And io_uring can put 2.1 MB into a socket's own buffer at once, all of which must run before the kernel is read again.

## Fix

While the client buffers are scarce, a queue that uses less than a quarter of its capacity shrinks. A connection may always have commands of a quarter of its socket's buffer in flight.
The tester's case then passed in 3 of 3 runs, in about 13 s instead of 52 s.

If other connections keep the buffers full, a backfill still runs 32 writes for each commit. A higher minimum would [exceed the limit further](pipelines-exceed-client-buffers.md). Raise `client_buffer_limit`, send shorter pipelines, or use `ONCE`.

## Cost

After a burst, a connection's commands can take 0.5 MB beyond its share.
