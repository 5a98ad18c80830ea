# Reading a connection at intervals while it waits for a commit

## Problem

On seed 107 a packet carries one or two writes, so receives, acknowledgements and task wake-ups cost more than the writes.
Such short batches also leave no [cache misses](cache-misses.md) to overlap.

## Decision

Replies leave in order, so no request behind an uncommitted write can be answered. After three such batches within one interval, the socket gets
an `SO_RCVLOWAT` of 16 KiB and is read by a timer, until an interval brings no input. The interval is `commit_interval / 25`, at most 4 ms.
A long pipeline exceeds the low-water mark, so it does not wait. The checks for a closed connection read the socket directly.

| Seed 107 at 1,300,000 operations/s | Fetch p50 / p99, ms | Write p99, ms | System CPU, µs per operation | Total |
|---|---|---|---|---|
| Read after each packet | 2.76 / 7.77 | 1,150 | 0.85 | 2.32 |
| **Read at intervals** | 1.80 / 5.99 | 410 | 0.68 | 2.19 |

Each is one run of `tierkv bench compare --system tierkv --seeds 107 --rate 1300000` on an 8-core virtual machine. Both miss the 5 ms limit,
and the difference in total CPU time is within the noise.

## Buffers

A connection holds a buffer only while it has content, and takes the one that its worker released last, which is still in the CPU cache.
The first pool kept every released buffer up to a fixed limit, and the simulation's heap bound in a long outage failed. Now a size class keeps only as many as it has needed.
