# RAM cache: rows in our own table

## Problem

The kernel limits pipelined GETs to about 2.2 million a second per core, or 450 ns each. A lookup in a cache much larger than the
processor's takes several dependent memory accesses, of 150 ns or more each on this virtual machine. One key may also take 10% of
the reads of all cores, so a hit must not write shared memory.

## Rows against blocks

Miss ratios with a cache of 10% of the data (`experiments/cache-policies` of commit 242c769, `ram`). The row cache is the real one, with its
overhead; the others are models with none.

| Trace | Row cache | Row LRU | Block LRU |
|---|---|---|---|
| Zipf 0.99, 256-byte values | 21.0% | 23.3% | 41.5% |
| Zipf 0.99, 1,000-byte values | 23.4% | 26.1% | 36.5% |
| Zipf 1.1, moving hot set, 256 bytes | 12.2% | 12.0% | 23.8% |

Blocks miss 1.6 to 2 times as often, and a block hit would still need the memtable, a filter per run and a search of the block.
Their advantage is that they need no invalidation. We chose rows.

## Table

`quick_cache` offers no prefetch, and a hit takes a read lock and clones the value. Our table has 64-byte buckets of seven tagged
pointers, one allocation per row, and `crossbeam-epoch` for reclamation. The access counter lives in the pointer and is not written
once it saturates. CPU time per uniform read on one thread, in three runs (`cargo bench --bench ram_reads`):

| Variant | ns |
|---|---|
| `quick_cache` | 590 to 1,240 |
| Our table | 497 to 579 |
| With the batch's buckets prefetched | 277 to 397 |
| With its rows prefetched too | 96 to 142 |

The table by itself gains little: the gain is from overlapping the misses of a pipeline. The slot holds the row's cache line
count, so that the second stage fetches the whole value without touching it.

A first sketch evicted within a full bucket. At half load, 2% of eight-slot buckets overflow, so a cache with free space would
have sent some reads to the SSD for ever. Buckets count their overflows and probe the next one instead.

## Reclamation

`crossbeam-epoch` keeps garbage in per-thread bags, which an idle thread never empties, and a deleted value must not outlive its
erasure deadline. So garbage collects in the shard, moves to the global queue in batches of 64, and a task frees the rest a second
after the last removal. Each cache has its own collector, so that simulations on parallel threads do not affect each other.

## Cost of a miss

Filling costs 0.7 to 1.2 µs per read in a loop that misses nine times in ten, and 1.8 to 2.2 µs on eight threads that share the
eight locks of a 64 MB cache. An SSD read costs ten times that, so we left it. A cache of 1 GiB has 128 locks.
