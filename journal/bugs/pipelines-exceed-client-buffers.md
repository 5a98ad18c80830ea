# Long pipelines took a node to 1.5 times `client_buffer_limit`

- ID: 0.3/N23
- State: open
- Found by: the simulation, in 1 of 3,000 seeds
- Test: the expected failure `known_bug_many_pipelines_stay_within_the_client_buffers` in `crates/tierkv-server/tests/server/flow_control.rs`; seeds below 1,000 run in `pipelines_stay_within_small_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

In seed 1098 of the request path, the client buffers reached 3.1 MB with a limit of 2 MiB.

## Cause

The events of that seed have changed since. On a later build, 3,000 further seeds passed. With four clients and 2 MiB in every seed, 1 of 600 reached 1.3 times the limit, and was traced. Three kinds of memory are taken without a check of the limit:

| Memory | Seen |
|---|---|
| A connection with buffered input may hold replies of a quarter of its size, because only running that input frees it. Their release copies them into a buffer whose size is a power of two | In that seed: 1 MiB of input, 289 KB of replies and their copy of 262 KB |
| Each connection's input buffer of 64 KiB, and its 32 commands | In the expected failure |
| With io_uring, one burst can put 2.1 MB into each socket's buffer before its receive is cancelled | 24 pipelines took a real node of 512 MiB to 1.6 times the limit |

## Fix

None is complete. Queues [shrink while memory is scarce](full-buffers-time-out-senders.md), and a socket's buffer drops its unused capacity after a burst.
Replies of a sixteenth of the input, instead of a quarter, changed no peak clearly in four workloads, and were not kept. The minimum of each connection lets it make progress; only a limit on connections would bound it.

The check has allowed a fifth above the limit since it was written. That is the promised margin for peaks of memory: the limits tighten only once the buffers are full, and each connection then finishes its step.
`reads_of_many_slots_stay_within_the_client_buffers` exceeded that bound by up to 1.3% on two builds. It still failed when a command of many slots waited for three times the size of its parts instead of twice, and for up to half of the buffers instead of a quarter. That change was not kept.
A connection's limits now tighten once seven eighths of the buffers are used, which leaves room for the steps that have started. That test passed again, unchanged.

It then failed on further builds, and a trace of the reservations showed why. A command of about 600 slots waited for room for its queue only, but also took its credit and a stream on its own node: 645 kB in all. The streams of other entry nodes came on top.
It now waits for 1.5 kB for each slot, up to half of the buffers. The test's peak is then 11% above the limit.

## Cost

Connections get their tighter limits at seven eighths of `client_buffer_limit`, instead of at the limit. On a node with scarce buffers, a command of many slots waits or gets `OOM` sooner. The effect on throughput was not measured.
