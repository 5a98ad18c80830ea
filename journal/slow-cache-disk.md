# A slow cache disk

## Problem

A flush awaited its cache file. With cache writes limited to 20 MB/s, 79% of 25,000 durable writes/s failed, and nothing was logged.
With reads of 300 ms, 26% of fetches failed although the store was healthy: a slow queue looked like an overload, which is refused.

## Design

- A new segment's file is built in RAM and serves lookups at once. A task writes it later. Flushes and compactions have separate buffers.
- Deletions run in a task. Garbage collection only asks which have finished, and erasure still waits for them.
- A node has at most 96 lookups, 16 background reads and 2 MiB of large reads in the device. So submission does not block, and a read's own
  duration measures the disk and not the queue. That separates a slow disk, which is bypassed, from an overloaded one, which refuses.
- A late read is abandoned after 50 ms, not raced against the store. That is simpler, and costs at most one store read more than a race.
- A bypass needs 180 ms of slow reads. In a shorter stall only the reads in the device go to the store.

## What failed

| Attempt | Result |
|---|---|
| A timeout for each wait for the write buffer | Every wait ended just in time, so the disk still set the pace: 6.6 s of waiting for 3 s of work, in simulated time. Waits now spend a credit that written bytes earn, and take under 0.6 s |
| A compaction tries for 1 s to read its inputs' levels, and all inserts share one buffer | After an HSET backfill that saturated the cores, 86 of 2,300 wide fetches went to the store. With 10 s unless the disk is slow, and a small share of the buffer for loaded rows, 5 did. The two changes were measured together |

Credit is spent only while a write is in the device. That followed a wrong guess: we took a high p99 after a load for skipped rows, but the counters
then showed none. Its gain is not measured.

## Result

One node with three cores, one run each. A preloaded library or `strace` delayed its system calls.

| Fault | Load | Failed requests | p99 |
|---|---|---|---|
| Writes share 20 MB/s | 25,000 writes/s of 1 KB for 15 s | 0 | Writes 680 ms |
| Writes hang | 4,000 reads/s and 600 writes/s for 8 s | 0 | Writes 218 ms, fetches 5.8 ms |
| Reads take 300 ms | 1,000 reads/s for 8 s | 0 | Fetches 443 ms, with the onset; p50 68 ms |

## A saturated CPU is no slow disk

The buffer called the disk slow when it completed few operations. During a load that saturated the core, that happened with the disk 10% busy, because each operation
waited for its turn on the event loop. The cluster then compared read latencies, declared the node slow and moved its 160 namespaces, and
`tierkv bench tiers --value-size 200 --skew 0`, which follows no redirect, ended with 60 s of `MOVED`. The disk must now have been busy for 80% of the interval.
Otherwise unread rows only stop waiting.

With writes limited to 2 MB/s each for 25 s and then hung for 25 s, three nodes under the reference load sent none of 24,000 fetches to the store, and failed no request.
