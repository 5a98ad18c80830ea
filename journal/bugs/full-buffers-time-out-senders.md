# With full client buffers, backfills time out in sending, and apply twice

- ID: 0.3/clients3-4
- State: partly fixed
- Found by: an independent model tester of client libraries
- Test: `backfills_that_have_filled_the_client_buffers_regain_their_share` in `crates/tierkv-server/tests/server/flow_control.rs`

## Symptom

24 redis-py clients each sent 13 MB of `HINCRBY`s to nodes of 512 MiB. Most timed out after 5 s in sending, and resent their pipelines. 0.3.0 does that too.

## Cause

With full buffers, a connection runs 32 writes for each commit. The kernel wakes a blocked sender only after about 1 MB has left, which then takes over 5 s.
The buffers stayed full, because a connection's queues kept their largest capacity until they were empty.

## Fix

While the client buffers are scarce, a queue that uses less than a quarter of its capacity shrinks. The tester's case then took 21 s instead of 52 s, but some clients still timed out once.

## Cost

None.
