# One memory limit per node

## Problem

Each layer bounds its own pool, but the kernel kills a container by resident memory. The first version divided
`memory_limit` among the pools and shrank the row cache twice a second when the resident set was above the limit. Its first
test, 400 MB of 4 KB values and then a store outage under a 256 MiB limit, peaked at 369 MiB.

The wrong guess was that a pool leaked. Sampled during `tierkv bench` at the same limit, the pools that report their
use held about 80 MiB while the resident set was 376 MiB, and the row cache was already at its floor. Much of the rest was memory
that mimalloc had freed but keeps for seconds, and returns only in whole 2 MiB huge pages.

## Options

Peak resident memory of one node with four threads: a load of 4 KB rows, then 30,000 reads/s and 10,000 writes/s. One run
each, on a shared machine with a load average of up to 85, so the CPU times are rough and the latencies were discarded.

| Allocator setting | 256 MiB limit, 100,000 rows | CPU | 1 GiB limit, 200,000 rows |
|---|---|---|---|
| Default | 377 MiB | 10.8 s | 1,093 MiB, row cache at its floor |
| Purge delay 10 ms | 360 MiB | 12.6 s | |
| Purge delay 0 | 324 MiB | 15.8 s | |
| No huge pages | 302 MiB | 14.5 s | |
| No huge pages, purge delay 0 | 272 MiB | 15.0 s | 734 MiB, row cache full |

Always purging at once costs page faults that a node with room does not need to pay, and huge pages suit a large row cache.

## Decision

- Limits below 2 GiB turn huge pages off.
- A dedicated thread reads the resident size every 100 ms. Within 512 MiB or 10% of the limit, whichever is more (half of a small limit),
  it sets the purge delay to 0 and collects. Below that the allocator keeps its default.
- Only if the resident set is still above 95% of the limit does the row cache shrink. Shrinking it first traded hot rows for free memory.

| Step, with the same workloads | 256 MiB limit | 1 GiB limit |
|---|---|---|
| The three changes above | 266, 287 and 312 MiB | 663 and 670 MiB, row cache full |
| Also a fixed allowance of 96 MiB instead of 24 MiB, taken before the shares | 208, 211 and 223 MiB | Not measured |

The second step costs small nodes a third of each pool. CPU time at 256 MiB rose to 16-22 s, under a similar load average;
how much of that is page faults and how much is noise was not separated.

The limit is a control loop, not a hard bound: a burst between two checks can exceed it, and the SSD cache's insert buffer
(32 MiB) and indexes are allowances that do not scale down with a small limit.

## The metadata cache's share

The filters and indexes of 7.5 TB take 10.6 GB, and a tenth of a 64 GiB machine's default limit is 3.2 GiB. A larger fixed share
would waste the RAM of nodes with little data. The metadata cache may now grow into three quarters of the row cache's memory, and
the thread that enforces the limit lowers the row cache's capacity by what it has taken. Metadata wins because a lookup without its
filter reads about 90 KB from the SSD for each run, and a lookup without its row 4 KiB.

## Growth during an outage

With full queues, one of 40 nodes grew by 10 to 16 MB within 30 s, at a random time, and stayed there. The first guess, flushes that rebuild
their table at each retry, was wrong: no flush failed. The steps were `khugepaged`, which visits one process at a time and fills each partly used
2 MiB range. Without huge pages they vanished, but the drain took 43 s instead of 23 s (different machines). So huge pages are off only while the store
has not answered a write for 3 s. The worst growth then fell from 15.7 to 1.0 MB.
The run without huge pages had brief spikes of 10 MB when heat summaries failed; they have not recurred since summaries stopped reading whole cache files.

[Retried flushes](bugs/memory-grows-late-in-outage.md) later caused steps of the same size.

## Short requests for large rows

One node with two threads, 480 namespaces and a limit of 512 MiB. Peak resident memory in MiB, from one run each:

| Requests | Before | Now | Change |
|---|---|---|---|
| A pipeline of 200 `SETRANGE key 16000000 x` | 916 | 508 | Each namespace could add one batch to a full pool of unflushed rows. The excess now counts toward the write queue |
| A transaction of 200 `GET` of 16 MiB | 709 | 322 | A reply is limited to half of `client_buffer_limit` |
| An `MGET` with a reply of 16 GiB | 529 | 263 | The same |
| 800,000 small writes in flight | 512 | 503 | |
| 100 such `SETRANGE` on 20 connections | | **519** | |
| 400 `APPEND` to cold rows of 16 MB | 606 | **586** | Not fixed |
| One `DEL` of a million keys | 573 | **630** | See the next section |

Counting the excess at admission alone changed nothing (953 MiB): admission is decided once for a batch, and the 200 commands were one batch. A large write now checks it again.

## Unread replies, and writes with many keys

The same node, restarted before each load except the last row's. Peak resident memory in MiB, from one run each:

| Requests | Before | Now |
|---|---|---|
| One `DEL` of a million keys | 485, `OOM` after 4.3 s | 130, `ERR` |
| 300 clients send 4 `GET` of a cached row of 16 MB, and do not read | Killed at 3,128 | 257 |
| The same with 1 MB | 412 | 180 |
| 16 MB on the non-cluster endpoint | Killed at 3,113 | 273 |
| 1 MB on the non-cluster endpoint | 616 | 226 |

- The strictest limits of a connection still allowed one reply of any size. Now a cached reply above 64 KiB is discarded while other connections
  exhaust the client buffers, and its read waits for up to `read_timeout`. It waits because an immediate refusal would fail clients that do read: 100 of them
  that fetch 1 MB get no error, at 2,161 replies/s against 2,191, and their p99 rises from 287 to 547 ms.
- That alone left the non-cluster endpoint unbounded: its local link ran every queued message before a connection reserved any response.
  The link now yields after a large response, and an owner with exhausted buffers refuses a large reply, as the entry node already did.
- The evaluation of a write allocates about 500 bytes for each key before the write queue counts it. The key count now follows from `write_queue_limit`.

`APPEND` and `SETRANGE` are unchanged: 498 and 439 MiB after a restart. A write that waits for its row is already admitted, so it may fill the queue to twice
its limit. Refusing it earlier could separate an `HSET` from its `EXPIRE`, and was not tried.
