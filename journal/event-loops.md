# Event loops and the allocator

## Problem

0.1.0 ran commits on threads of normal priority and compaction on threads with nice 10. Scheduler traces of fetches above 5 ms showed
the commit thread on the core for 26-46% of their time, against a mean share of 8-16%. Low priority fails the other way: an event loop
fills its core with smaller batches, so a prototype with a background thread kept only 0.40-0.75 of its capacity. Huge page faults of
9 ms and allocator collections of 2-10 ms added stalls of their own.

The figures below are, unless stated otherwise, single runs of `tierkv bench compare` on one idle 8-core virtual machine (AMD EPYC), with 3 nodes of 1 core, the
stand-in's `s3` latency, and builds without LTO. Other parts changed between the tables, so compare only within one.
CPU per operation falls as the rate rises, because batches grow.

## Scheduler

Tasks are in two queues that all loops share, and each loop takes slices from them between its connections' turns. Pinning each task to a
loop would be simpler, but would leave a merge on a busy loop while another is idle. The last commit with separate threads is 6ae1199.

| Seed 6, 520,000 operations/s, 480 namespaces; two alternating runs of 10 s | Fetch p99, ms | Write p99, ms |
|---|---|---|
| A control thread, and a background thread with nice 10 | 7.2, 8.4 | 334, 293 |
| On the loops; control tasks get half of a busy loop | 4.5, 5.3 | 306, 343 |
| **Their share starts at 20%, and grows by 10 points every 60 ms** | **3.5, 3.2** | 349, 357 |
| The same from 8% | 3.8, 4.6 | 321, 343 |

A fixed half was a wrong guess. Control tasks need only 13% on average, but they need it in bursts, during which connections that need 55% fall behind.

The first version made the tail worse, not better (p99 117 ms on seed 2): a cooperative loop waits for every task that lacks a yield
point. Logging each slice of over 1 ms, and matching its time with profile samples, named them: page faults, the SSD fill's lookups in the
row index (19 ms), heat summaries (11 ms), and checksums of a whole segment (3 ms), which the builder now computes block by block.
hyper's connection tasks run as control tasks, and send or receive 128 KiB at a time.

### Shorter turns showed no repeatable gain

Capacity ends on fetch p99 at 70-90% CPU, so turns of up to 2 ms were suspected. Each figure is the fetch p99 in ms of one run of 6 s.

| Variant | Seed 2, 550,000/s | Seed 5, 900,000/s | Seed 6, 800,000/s | Seed 6, 850,000/s |
|---|---|---|---|---|
| Turns of up to 2 ms | 5.9, 7.4 | 7.1 | 6.6, 5.9 | 8.0, 2.1 |
| [Replies in slices](overload.md#a-backfill-still-slows-fetches), kept for backfills | 5.3 | 7.1 | 4.9 | 5.8, 5.2 |
| Turns of up to 300 µs | 4.9 | | 9.3, with CPU steal | |
| Turns accept new requests every 250 µs | 5.4 | 5.5 | 6.1 | 5.0 |
| The control share grows four times more slowly | | 9.8 | | 3.8 |

Identical runs differ more than the variants do. Sliced replies lost on seed 1 (6.6 against 4.8) and on seed 2 at 600,000/s (4.9 against 2.1),
and won on seed 4 (5.4 against 6.1). Added to them, accepting requests during turns lost on three of four seeds.
Cache directories on tmpfs gave 3.8-7.1 ms against 5.5-7.4 in four pairs on seed 6, so the disk explains little of the tail.

### A preemption lengthened the next turn

Turns were proportional to the time since the previous one. In a profile, some of the longest followed [a preemption of 3.5 ms](cache-misses.md#what-limits-the-search),
and nearly doubled it. Beside reads, that time now counts only up to its moving average over 50 ms, so sustained load still earns long turns.

| Fetch p99 in ms; alternating runs of 8 s | Proportional to the last iteration | **Limited by the average** |
|---|---|---|
| Seed 101, 650,000/s | 5.2, 5.3, 3.6, 4.2, 4.2 | 4.5, 5.4, 4.4, 4.1, 4.8 |
| Seed 102, 800,000/s | 4.5, 5.4, 5.8, 6.6, 5.4 | 5.0, 4.9, 4.6, 5.9, 4.5 |
| Seed 103, 700,000/s | 5.1, 3.6, 4.7, 5.1, 5.4, 3.3, 4.9, 4.6 | 5.5, 4.0, 5.2, 5.0, 3.7, 3.2, 2.5, 5.0 |
| Seed 104, 650,000/s | 5.6, 5.2, 10.4, 5.3, 4.5 | 3.7, 5.2, 4.3, 18.7, 4.5 |

Three medians fell by 7-15% and one rose by 6%. The limit won only 14 of 23 pairs, so the gain is not proven. The write p99 stayed at 280-400 ms.

## Page faults

The hypervisor maps guest memory on demand, so the first touch of 2 MiB takes 8.8 ms as one huge page and 10.9 ms as small pages
(medians of 500). Small pages are no cheaper, but they can be divided into slices.

| Seed 2, 250,000 operations/s, 9 namespaces | Fetch p99, ms | µs per operation |
|---|---|---|
| Freed memory returns after 20 s; huge pages at any time | 73.7 | 8.7 |
| Keep freed memory, touch up to 512 MiB in advance, and take no slow huge page while clients read | 11.1 | 6.6 |

The three changes were not measured separately on that workload. The third has a cost where the heap grows beside readers: unthrottled
writes on 4 cores ran at 304,000/s with it and 378,000/s without. It applies only where faults were measured to be slow.
There is no buffer pool: an allocator that keeps its memory is one, and it cannot be hoarded by one user.

mimalloc's allocation function was the top symbol on the SSD workload, through cache misses on its free lists. Each loop therefore keeps up to 8 KiB of
freed blocks for each size up to 1 KiB. On a shared machine, that lowered the allocator's share of the samples from 6.4-6.7% to 4.0-4.9%.
The total CPU time per operation did not change measurably (8.90 against 8.99 µs on seed 2).

## Bytes

- Uploads were already proven by CRC-64 alone. MD5 was in the stand-in, where it took 34% of the CPU time; `--opaque-etags` removes it.
- CRC-64 and the record hashes of the output verification are each under 1% of the samples on seed 2, so they stay as they are.
  Merging their passes was the wrong guess: cache misses on rows and namespaces cost far more than passes over bytes.
- Only runs with at least 3% of a namespace's bytes are compressed, and after four incompressible blocks only one in 16 is tried. Neither was measured.
- Compaction still reads its inputs from the store.

## Many small namespaces

With 480 namespaces on one node, hundreds of flushes started together, shared the CPU, and freed no memory until all had finished.
Unthrottled writes then timed out: 590,000 of 15 million failed in 60 s. With flushes in order of arrival, 64 MiB at a time, and a four times
longer stream before a flush is due, none of 14 million failed. The merge delay is in [compaction-policy.md](compaction-policy.md).

## Results with 480 namespaces

One capacity search each. Valkey ran earlier, on another machine of the same type and with an earlier search that can understate it.

| Seed | Valkey, thousand operations/s | tierkv | Ratio |
|---|---|---|---|
| 2: strings of 2-3 KB | 694 | 518 | 0.75 |
| 4: a backfill | 829 | 1,612 | 1.9 |
| 6: both | 1,288 | 507 | 0.39 |

One node of 4 cores took 225,000 writes/s for 15 minutes (256-byte values, 10 million keys, 65,536 in flight, `gc_grace` of 3 s), and none failed.
The slowest second had 129,000 writes; p99.9 was 0.94 s and the slowest write 1.7 s. From the third minute, tables stayed at 4.9-5.4 GB, with at most 17 runs.
Tuned SlateDB took 123,000/s for 60 s with twice as many in flight, and its slowest write was also 1.7 s; a longer run filled the stand-in's 16 GB.
Before the row index and the commit stream, 3 namespaces took 495,000/s for 50 s, while compaction fell behind. Connections now take half of the CPU time,
concentrated on few instructions, which suggests cache misses on the state of namespaces.

Seed 0 with `--caches ssd` on 3 nodes of 2 cores failed requests at 460,000 and at 230,000 operations/s. The generator had too few cores in these runs.
With 9 namespaces at the full rate, the one virtual disk served 47,000 reads/s and the SSD cache refused more. The cause was not isolated.

## Merge delays and takeovers

The short churn check once replaced 97,000 tables an hour, where it requires 100,000. Skipping the merge delay for 30 s after a takeover was tried and dropped:
idle machines gave 200,000-234,000 with it and 260,000-292,000 without. The failing run shared its cores and disk with the other test groups.

The guess that busy CPUs starved compaction was wrong: each node used 0.3 cores. The failing runs had a slow cache disk, and a full SSD cache limited
each step to two segments of 64 KiB, so a step read the heat of a dozen inputs and made about six serial requests to replace two tables. Garbage that a crash
left waited 12 to 36 s for the first orphan scan, and nodes lived about 6 s. Steps now read at least 512 KiB, small segments upload eight at a time, and a node with up to
12 namespaces scans within 4 s. On 4 shared cores and a shared disk, `tierkv check --scenario churn --nodes 3 --duration 30s --keys 20000 --read-rate 300 --write-rate 2500`
went from 113,000 to 326,000 tables an hour (one run each; the three changes were not measured separately).
