# In an outage, a node closed a connection inside a long pipeline, and redis-py doubled its increments

- ID: t-clients-11, g-server-1
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `expired_write_does_not_close_the_connection_inside_its_pipeline`, `expired_write_closes_a_connection_whose_client_keeps_sending` and the expected failure `pipeline_whose_errors_exceed_scarce_buffers_is_not_interrupted` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

After an outage of 4 s, up to 29,149 of the 800,000 counters of one pipeline were 2, without an exception.

## Cause

Once a write had expired, the connection closed as soon as its socket was empty. redis-py then discards the errors that it has read, and resends everything.

## Fix

As in a drain, the last reply to a large pipeline waits for 1 s without input, and the connection then closes. It stays open while the client has not taken its replies. Every write is refused meanwhile.

The first version had no limit on that wait, so the connection of a multiplexed client that kept sending got no reply and never closed (g-server-1, found by an independent model tester of the fix).
The wait now ends `write_timeout` after the first refusal.

Still open: a pipeline whose input and replies exceed the connection's buffers. A node with bounded memory must stop reading it, and redis-py reads nothing until it has sent all.
So the connection ends by the node's timeout or the client's, and [redis-py resends](clients-resend-writes.md). Storing equal errors once would only raise that size; it was not built.
With a `memory_limit` of 2 GiB, 1.7 million increments got their replies, and none of 3,400 sampled counters was doubled. With 512 MiB, the call had not returned after four minutes.

## Cost

The last error of such a pipeline comes 1 s later, and those of a multiplexed client up to 3 s. A pipeline can still be interrupted if it pauses for 1 s, or continues for over 3 s while its errors fit in the socket buffers.
