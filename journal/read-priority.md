# Reads before writes and background work

## Problem

At the reference load (three nodes on 8 cores and one disk) the fetch p99 was 60 ms or more against a target of 5 ms, and
a backfill made most fetches fail. Without writes the same reads had a p99 of 0.9 ms on a quiet Zen 5 machine, so the
tail came from what writes cause. Per-second p99 beside `/sys/block/*/stat` and each thread's `schedstat` showed four causes.

| Cause | Evidence |
|---|---|
| Deleting cache files | The file system is mounted with `discard`. Freeing 370 MB took 450 ms of device time, and the p99 of those seconds was 130 ms |
| Bulk reads and writes of the cache | Heat summaries read whole cache files at 500 MB/s, and standbys wrote every new table. Mean lookup latency rose from 0.4 to 2.6 ms. `warm-up.md` has those fixes |
| Waiting for a core | Connection threads waited 0.4 s per second, and the peer threads 0.23 s. With `HZ=250`, a woken thread can wait 4 ms for a compaction thread's slice to end, whatever its nice value |
| Long turns | A connection ran up to 768 writes, about 8 ms, before the thread polled its sockets, and each backfill connection did so in turn |

## Changes

**Write slices** (`write_scheduler.rs`). A limit per connection is not enough, because a backfill opens many connections, so
the slices belong to the thread and a FIFO lock orders the waiters. Each batch of reads takes 100 µs from the writes' time, down
to a floor of 25%. Reads that queue behind their own connection's write do not count, so a mixed pipeline is not slowed.

- The first version had a fixed slice of 100 µs. On a saturated thread one turn of the event loop takes about 1 ms, so writes got 10%,
  and a backfill 10,000 to 20,000 rows/s. The slice now grows with the turn.
- The first version also forgot the reads after one slice without any, and then granted 1 ms. A unit test found that.
- Separate low-priority threads for writers were not built. A preempted thread would hold the namespace's locks, and a connection
  with a multishot receive in flight is hard to move.

**Scheduler slices** (`scheduling.rs`). Since Linux 6.12 an unprivileged thread can ask for a short time slice, and then preempts
threads with longer ones. Peers get 100 µs, connections 500 µs, and background threads are `SCHED_BATCH` at nice 10.
`SCHED_IDLE` was tried again from outside: the compaction threads' wait rose from 1.3 to 2.7-3.3 s per second, and they hold locks that reads
need. It stays out.

**Gradual deletion** (`reclaimer.rs`). A deleted file is truncated by 512 KiB at a time, with a pause of twice the step's duration, so
the pace follows the device. Reusing files would avoid discards altogether, but keeps deleted rows in named files, which erasure forbids.

**One maintenance transfer at a time** while lookups are in flight. With `fio`, beside 75,000 random reads/s:

| Writer, one request in flight | Read p50 / p99, ms | Written |
|---|---|---|
| 1 MiB, unlimited | 1.06 / 1.81, and reads fell to 61,000/s | 825 MB/s |
| 1 MiB, at 150 MB/s | 0.14 / 0.98 | 150 MB/s |
| 128 KiB, unlimited | 0.26 / 0.57 | 332 MB/s |
| 128 KiB, at 150 MB/s | 0.17 / 0.46 | 150 MB/s |

The bytes in the device's queue matter more than the rate, so there is no rate limit to tune.

## Result

Three alternating runs of 12 s on a quiet Zen 3 machine. The four changes were measured together, with the fixed 100 µs slice;
their separate gains are not known. 5,000 means that over 1% of the fetches failed.

| Case | Fetch p99 before, ms | Failed reads | Fetch p99 after, ms | Failed reads |
|---|---|---|---|---|
| Full load | 5,000, 113, 211 | 1,500 to 13,700 | 16, 29, 26 | 0 |
| Half load | 12, 4.7, 9.5 | 0 | 5.5, 5.4, 5.4 | 0 |
| Full load and a backfill | 5,000 in all | 76,000 to 201,000 | 21, 21, 16 | 0 |

The nodes then used 6.7 to 7.0 of their 8 cores, and the median fetch took 3 ms. What remains is queueing for the CPU. Half of
it is in the kernel, mostly TCP sends and wake-ups, and no function of tierkv has more than 2%.

## Wrong guess

Reserving 14 of a busy machine's 32 virtual CPUs does not give a quiet machine. With builds on the others, the same binary's p99 went from
5 to 67 ms, and the generator's own send delay to 28 ms.

## Threads and round spacing

Three runs of 10 s each at commit 24fdf89, on a quiet Zen 3 machine.

| Setting | Fetch p99, ms | Cores |
|---|---|---|
| Two threads per node | 9.7, 9.7, 16 | 5.7 to 5.9 |
| Three threads per node | 7.9, 12.5, 6.5 | 6.4 to 6.6 |
| Two threads, `--confirmation-spacing 1ms` | 15, 11, 7.5 | 5.3 to 5.5 |

The ranges overlap. The comparison uses three threads, for the lowest median, and the default spacing stays.
