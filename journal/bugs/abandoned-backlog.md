# An abandoned long pipeline restores deleted keys

- ID: 0.3/history-1, 0.3/history-2
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/abandoned_backlogs.rs`; the model `backlog_checks.rs`; for the deadline of reads, `seeds_pass_and_reach_the_rare_paths` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

A client streamed `SET`s until its socket was full, timed out, closed, and deleted the keys on another connection. All of them returned. That needed no fault, on a direct connection or behind the shipped haproxy.

## Cause

The close was behind unread input. The check for it passed once 4 MiB were buffered, although earlier checks could have read that input before the close. It also passed when memory was too scarce to read.
Behind haproxy, the 4 MiB did not cover its two sockets, and the stream's own replies made its writes look too recent for a hold.

## Fix

Rule A9. A closed socket answers output with a reset, so the write waits until later output is acknowledged. A backfill may be owed none at that moment, so its connection keeps back the last bytes of earlier replies.
No byte of the write's own reply is sent early, and none of a failed read is kept back, because in the simulation such a read then took 2.155 s.

haproxy acknowledges that output itself. It resets the node's connection only after it has delivered its buffered input. So a hold sends a byte, waits for the client's reset to reach the proxy, reads, and waits again.
With default socket buffers, haproxy 2.6 delivered up to 2.5 MiB between the reset and its close. With the 64 KiB that the shipped file sets, it delivered at most 292 KiB in 10 trials, so a hold requires 512 KiB. Buffers of 32 KiB cut its throughput from 500 to about 60 MB/s.

A write that lacks this evidence never runs. The first version ran it when memory was scarce, which [replaced later writes](contended-backlog-replaces-later-write.md), and it [held one write at a time](contended-backlog-is-slow-or-refused.md).

These were argued, not built:

- A larger limit on the input that was buffered before the conflict fails behind the next proxy.
- TCP's urgent byte would be output that the application never sees, but a second one turns an unread first one into data.

## Cost

A contended backlog is [several times slower](contended-backlog-is-slow-or-refused.md). The last reply of a commit can be 500 ms late, and later during a check.
An overtaken write gets `UNAVAILABLE` if [its check has no memory](slow-contended-backlog-exhausts-buffers.md). The first write of a pipeline that is owed no output needs room for 5 MiB.

The shipped balancer limits a connection's input to about 128 KiB for each round trip. [Behind other proxies](backlog-behind-other-proxy.md), a backlog is protected only while the node has memory to spare.
