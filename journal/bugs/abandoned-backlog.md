# An abandoned long pipeline restores deleted keys

- ID: 0.3/history-1, 0.3/history-2
- State: partly fixed; two cases remain, under Cost
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/abandoned_backlogs.rs`; the model `backlog_checks.rs`; for the deadline of reads, `seeds_pass_and_reach_the_rare_paths` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

A client streamed `SET`s until its socket was full, timed out, closed, and deleted the keys on another connection. All of them returned. That needed no fault, on a direct connection or behind the shipped haproxy.

## Cause

The close was behind unread input. The check for it passed once 4 MiB were buffered, although earlier checks could have read that input before the close. It also passed when memory was too scarce to read.
Behind haproxy, the 4 MiB did not cover its two sockets, and the stream's own replies made its writes look too recent for a hold.

## Fix

Rule A9. A closed socket answers output with a reset, so the write waits until later output is acknowledged. A backfill may be owed none at that moment, so its connection keeps back the last bytes of earlier replies.
No byte of the write's own reply is sent early. At first the end of a read's reply was kept back too, so in the simulation a failing read took 2.155 s. Now only replies to writes are.

haproxy acknowledges that output itself. It resets the node's connection only after it has written its buffered input, which needs room in its send buffer. So a hold sends a byte, waits for the client's reset to reach the proxy, reads 4 MiB, and waits again.

A check now takes long enough for another write to overtake. A write that is overtaken again therefore reserves its slot, on the owner's own connections too.

The first version never ignored a recorded overwrite, and read 24 MiB without output. Of four backfills of the same keys on nodes of 512 MiB, two or more then failed at their start, in 3 of 3 runs.

These were argued, not built:

- A larger byte limit fails behind the next proxy.
- TCP's urgent byte would be output that the application never sees, but a second one turns an unread first one into data.
- Refusing every write without evidence fails an ordinary backfill on a busy node with little memory, because evicted writes count as conflicts.

## Cost

In a backlog, each conflict waits for an acknowledgement. It waits 250 ms if it is a delete, or the backlog is 4 s old; a second conflict on the same write delays the slot's other writes as long. The last reply of a commit can be 500 ms late.
Each hold buffers 4 MiB more. A write behind a delete of its key gets `UNAVAILABLE` if that exceeds 64 MiB or the client buffers, which an endless stream beside 230 deletes of its keys a second reaches in 3 s. Running it instead could restore the key behind haproxy.
At first that write became too old, which failed the rest of its stream; now only the writes to deleted keys fail. That was 142 of 400,000 for `valkey-cli --pipe` beside 400 deletes a second.

A second tester measured an endless stream on one node, with a test build. Beside 260 overwrites of its keys a second, it fell from over 50,000 writes a second to 900 after 4 s. A stream of scripts beside 280 deletes of other keys ran at 700.

Two cases remain, both only while the client buffers are over half full or the connection has buffered 32 MiB. The holds of a contended stream buffer that much within seconds, and a second tester so replaced 30 of 30 later writes behind haproxy.

- Behind a proxy, a backlog can replace a later overwrite, or undo a delete that the owner has evicted from its table.
- The first writes of a pipeline that is owed no output can replace an overwrite that the owner has evicted. If the buffers have no room for 10 MiB of it, that holds for any overwrite.
