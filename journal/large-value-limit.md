# The limit of changing large values

## Problem

Sixty sorted sets of 100,000 members, changed 1,000 times a second in all, collapsed a node of 1 GiB: 5% of the changes succeeded, and writes of other keys failed too. We had blamed only the row cache. There were five causes:

| Cause | Change |
|---|---|
| The member index was a B+ tree of general entries, and took half of a member's 80 bytes | Hash buckets of 12-byte entries |
| Each batch with an edit reserved the whole value in the write queue, so 24 windows filled it | It reserves the copied pages. Changing values may instead borrow a third of the queue |
| A value beyond the memory was loaded, converted and logged whole for each change, and made flushes due | It is refused. The refusal is remembered, so the next one loads nothing |
| The copies of a flush or a merged log filled the memtables' pool, which made all other flushes due | They count in the write queue, and large flushes run one at a time |
| Values that had stopped changing kept their loan, so the namespace without one flushed again and again | Namespaces with idle pages flush first |

## Which changes to refuse

The options were compared by argument, and only the last was built.

| Option | Fault |
|---|---|
| Refuse once the dirty pages fill the memory | It refuses a bulk load, and rare changes of many values, which both work |
| Limit the rate of whole-value rewrites | Every value fails at times, and the node converts values all the time |
| Log only the edit after a load | Takeovers and replicas would [read runs to replay a log](merged-logs.md#options). Each change would still load 4 MB |
| **Limit the values that changed within 2 s** | The admitted values stay, whatever their importance |

The limit is three quarters of the row cache, at most 512 MiB, and a third of `write_queue_limit`. A dirty value does not count during its first 2 s of changes, so a load is not limited.
Rare changes of any number of values are admitted at half of the limit per second, which on a node of 1 GiB is about what its core can rewrite. A key can always be deleted or replaced.

## Result

`python3 -m benchmarks.commands.large_values zadd BINARY --keys 60 --memory-limit 1GiB --warm-up-seconds 10`: single runs of 15 to 30 s on one core of a busy machine, without link-time optimization.

| Build | Namespaces | Successful changes | Flush bytes for each | Other reads: p99, ms | Slowest other write, ms |
|---|---|---|---|---|---|
| Before, without warm-up | 3 | 5% | Not recorded | 289 | Failed |
| Without the flush of idle values, without warm-up | 3 | 59%, 62% | 77,174, 42,200 | 82, 128 | Not measured |
| All changes | 3 | 51% | 0 | 12 | 253 |
| All changes, 5 s of warm-up | 480 | 56% | 0 | 0.8 | 183 |

The other changes were measured only together, and no run reached the flush that ends a period of merged logs. A set takes 55 to 64 bytes for each member, depending on the fill of its leaves.
With three namespaces, a flush and its rewrite have briefly filled the write queue, which can refuse other keys. Preloading the rest of a bucket gained nothing above the noise, and was removed.

## CPU time

One core on the direct port, seed 211, beside other benchmarks on 32 AMD EPYC cores. Three runs of 4 s, in µs:

| Mix | tierkv | Valkey | Median ratio |
|---|---|---|---|
| `add-large`, 100,000/s | 8.8, 7.4, 8.9 | 4.2, 4.5, 3.2 | 2.1 |
| `script-large`, 40,000/s | 18.3, 18.9, 14.6 | 12.6, 12.7, 10.9 | 1.5 |
| `script-many`, 40,000/s | 19.2, 20.4, 17.7 | 13.2, 12.6, 11.6 | 1.5 |

No function has over 5% of `add-large`; the two searches of the member index have 8%, against 14.5% before. The capacity of `mixed` was 0.50, 0.53 and 0.43 times Valkey's on seeds 211 to 213.

`--velocity merchants` had a write p99 of 204 to 221 ms in nine runs, so the earlier 262 ms did not recur. We had suspected the whole copy that is logged after a flush.
In a run of 60 s, the seconds around its two such logs had a p99 of at most 233 ms, and another second had 249.
