# One index of row versions

## Problem

0.1.0 kept a row in up to three tables: its batch in the write queue, a memtable and the row cache. A commit moved every row between
them under a lock, which took 4-10% of a core, and a written row left RAM at its flush although RAM was free. Every read outside the
fast path copied its rows: `EXISTS` with one 1 MB key repeated 3,000 times took 3 GB and 5 s. Commit fd54b8b is the last with that design.

## Options

The first four were decided by argument, and only the chosen one was built.

| Question | Options | Choice |
|---|---|---|
| Tables | One for the node, or one for each namespace | One for each: fencing and erasure visit only their own rows. Its cost is below |
| Writers | One thread for each shard, with forwarding, or a lock for each namespace | The lock. It gave 3.3 times one core on 4 cores with only 3 namespaces |
| Flush | Rolling ranges, or one exact cut | The cut. Holding the replaced versions while the rows are collected costs nothing for each write, and snapshots need it anyway |
| Dirty rows | A list of pointers, or each batch's sorted positions | Positions. The log encoder has sorted them, and a commit then touches no row |
| Eviction | One CLOCK hand, or one for probation and one for promoted rows | Two. With one, a new hot set reached 713 hits of 3,000 after 12 passes; with two, over 2,850 |

## Measurements

An 8-core VM, seed 1 of `tierkv bench compare`, a release build without LTO near commit 24c85e5. Each capacity is one search with trials of 4 s,
so read it as ±20%. The figures include the rewrites of the connection path, the scheduler and the commit path; the index was not measured alone.

| Nodes and cores | Namespaces | Thousand operations/s |
|---|---|---|
| 1 x 1 | 3 | 412 |
| 1 x 4 | 3 | 1,345 |
| 1 x 1 | 480 | 149 |
| 1 x 4 | 480 | 401 |
| 3 x 1 | 9 | 1,345; Valkey 693 |

Many *active* namespaces are expensive. Commits have a cost for each namespace, and so do requests, whose namespace state no longer stays in the CPU cache.
Idle ones are cheap: a node takes 83 MiB with 480, and 37 MiB with 3.

| With `memory_limit` 1 GiB | Peak resident memory | Time |
|---|---|---|
| `EXISTS` of one 1 MB key, 3,000 times | Unchanged, 75 MiB | 15 ms |
| 4,000 concurrent `HGET` of one 1 MB hash on the SSD | 200 MiB, with one SSD read (0.1.0: 4,475 MiB under 2 GiB) | 0.1 s |
| 8,000 concurrent `HGET` over 600 hashes of 1 MB | 478 MiB; 5% got `UNAVAILABLE` | |
| `MULTI` of 200 `SETRANGE key 16000000 x` | 308 MiB, then `OOM` (0.1.0: 3,162 MiB) | 1.4 s |

## What did not help, and wrong guesses

- **Pools and prefetching.** The allocator's free lists took 3.3% of the samples, so versions got per-thread pools. The global allocator gained a cache of
  its own at the same time. At 700,000 operations/s with 480 namespaces, three alternating runs took 3.66-3.92 µs for each operation, 3.75-3.79 without the
  pools, and 3.76-3.82 without prefetching the write state. Neither shows a gain. The measure is weak, because an event loop spends free time on smaller batches.
- **Probation needs no order.** That held only while written rows were not cached. Once they filled the cache, the outage check lost 40 of 51,024 reads of
  hot rows. The hand now skips a loaded row once, and the tombstone of a key that is being read stays. No read failed afterwards.
- **Random seeds would keep finding a stale fill.** Loads that race with a write became rare, so a directed scenario and Shuttle now plant that bug.
