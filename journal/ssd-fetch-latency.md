# The latency of wide fetches from the SSD

## Problem

In 0.2.0 a fetch of 200 rows, of which 80 read the SSD, had a p99 of 4 to 16 ms. A program that issued only those reads had a p99 of 3.2 ms, and in some phases over 20 ms.
So `tierkv bench tiers` now runs such a program, the roofline, in turns with the fetches, and reports ratios. Those of 0.2.0 were 1.62 at p50 and 1.26 at p99; during a backfill, 1.8 and 1.7 to 2.6.

Traces attributed the difference to CPU time on the event loop. Of a median of 1.84 ms, connections took 0.98 and control and background slices 0.25; during a backfill, 1.56 and 0.62 of 2.62.
In the reference workload, 28% of the slow fetches were beside a burst of RAM eviction, against 6% of all.

## Prototypes

Three nodes of one core on a busy Ice Lake virtual machine. The variants took turns within each run. Times are in ms, one for each run.

| Prototype | Steady p50 | Steady p99 | Backfill p50 | Backfill p99 |
|---|---|---|---|---|
| Roofline | 1.16, 1.17, 1.18 | 3.2, 3.2, 3.1 | 1.35, 1.37 | 3.6, 4.1 |
| 0.2.0 | 1.92, 1.92, 1.84 | 4.1, 4.5, 3.5 | 2.43, 2.26 | 6.2, 19.2 |
| Submit every 8 reads, not 32 | 1.73, 1.69, 1.62 | 4.1, 3.2, 3.3 | 2.11, 2.01 | 5.4, 7.0 |
| Slices wait for a fetch | 1.80, 1.81, 1.67 | 4.2, 4.1, 3.3 | 2.24, 2.13 | 6.2, 19.7 |
| Cache I/O waits for fetches | 1.91, 1.91, 1.81 | 3.8, 3.4, 3.5 | 2.42, 2.26 | 12.0, 4.7 |
| One SSD hit in 8 fills RAM | 1.87, 1.79, 1.76 | 4.8, 3.9, 3.5 | 2.34, 2.19 | 5.0, 4.4 |
| Write slices wait for fetches | 1.88, 1.81 | 3.9, 3.7 | 2.45, 2.30 | 5.7, 6.7 |
| All, and no inline eviction | 1.47, 1.46 | 3.4, 3.8 | 1.83, 1.66 | 4.7, 3.8 |

Polling for completions, one send for each batch, and omitting syncs and discards gained nothing at the median. In the roofline, neither did 512-byte alignment, one file, or registered buffers.

## What was built

- Reads are submitted 8 at a time.
- A loop's tasks wait up to 2 ms while its connections have at least 8 SSD reads, and for a third of the time at most. The prototype had neither limit, and raised the reference workload's p99 from 2.8 to 3.1 ms.
- Built and removed (`315554a1`): a full RAM cache took one SSD hit in 8. Hot rows that fit in RAM then stayed only on a smaller SSD cache, which evicted them.
  In three of four runs of the outage scenario, 11 to 39 of about 49,000 reads of warmed rows failed.
- A fill evicts inline only above 8 MiB of excess, not 256 KiB.
- A sweep reads a segment's whole filter once its single pages have cost as much. Standbys' sweeps had read up to 40 pages for each fetch.

## Result

Each change by itself, on an idle machine with 32 AMD EPYC cores. The variants took turns of 370 ms within one run. Each has only about 260 wide fetches, so the table gives p50 and p90, in ms.

| Variant | Wide fetches, steady | During a backfill | 460,000 operations/s on six cores |
|---|---|---|---|
| None, with the submission thread | 1.60, 2.57 | 1.93, 3.67 | 1.91, 6.9 |
| Submit every 8 reads | 1.50, 2.17 | 1.94, 3.45 | 2.33, 7.1 |
| Tasks wait for a fetch | 1.47, 1.88 | 1.65, 2.37 | 1.66, 4.2 |
| One SSD hit in 8 fills RAM | 1.51, 2.36 | 1.93, 3.61 | 2.05, 18.7 |
| Later inline eviction | 1.53, 2.21 | 2.11, 3.72 | 2.34, 10.6 |
| Those four | 1.31, 2.09 | 1.56, 2.43 | 1.83, 6.5 |
| Cache I/O waits for fetches; not merged | 1.54, 2.36 | 1.84, 3.34 | 2.02, 6.4 |
| None, and the event loop submits its own reads | 1.44, 1.76 | 1.70, 2.44 | 1.12, 9.2 |

Only the tasks' wait gains everywhere. Later eviction shows no clear gain, and smaller submissions lose at the high rate.

We had guessed that the [submission thread](disk-stalls.md#submission) costs about 3% of the CPU time and little latency. It costs more than any change here gains at the high rate.
In one separate run each, the four changes with the thread had a p50 of 1.76 ms, a p99 of 13.0 ms and a write p99 of 224 ms on 4.94 cores. With neither, those were 0.84, 4.4 and 198 ms on 4.69 cores.
The first also made 4.3 SSD reads for each fetch instead of 3.6, probably because a sampled RAM cache warms more slowly.

## Who submits

460,000 operations/s on three nodes of two cores, on the direct port and before replicas existed. Three alternating runs of 10 s on an idle machine with 32 AMD EPYC cores; times in ms.

| Submission | Fetch p50 | p90 | p99 |
|---|---|---|---|
| By the thread | 2.36, 8.18, 3.80 | 10.3, 17.3, 16.9 | 19, 27, 36 |
| By the thread with AIO, whose completions do not wake it | 2.62, 1.92, 1.17 | 16.5, 7.5, 5.0 | 26, 14, 18 |
| By the loop, which a stall then blocks | 0.94, 1.15, 0.91 | 2.4, 14.5, 1.4 | 25, 36, 2.5 |
| **By the loop within 2 ms of a completed read's submission, and below 32 reads in flight** | 1.08, 0.92, 0.95 | 13.9, 1.5, 1.8 | 37, 14, 17 |

The chosen rule needs two kernel queues, because a blocked submission holds the lock of its io_uring. The loop can still block if other I/O fills the device's queue within those 2 ms.

We had blamed the thread for the p99 too, but every variant misses 5 ms. Three later pairs of runs, with replicas, compared the disk with tmpfs. A separate process read one page of the disk each millisecond.
Another benchmark ran beside them and the host was contended, so only the comparison holds:

| Cache on | Fetch p99 | That process's p99 | Server cores, of 6 |
|---|---|---|---|
| The disk | Timeouts, 326, 260 | 4,452, 54, 136 | 4.9, 5.7, 5.7 |
| tmpfs | 47, 17, 7 | 3.8, 2.2, 3.2 | 5.8, 5.9, 5.9 |

So the one virtual disk delays other processes too at this load, and without it the cores are nearly saturated. Single slow fetches were not traced.

## With replicas

Seed 0 at 460,000 operations/s on the direct port, after 5 s of warm-up. Single runs of 12 s on an idle machine with 32 AMD EPYC cores:

| Variant | Fetch p50, ms | p99 | The median second's p99 | Cores, of 6 |
|---|---|---|---|---|
| Defaults, two runs | 1.9, 2.2 | 54, 120 | 20, 16 | 5.4, 5.4 |
| Defaults at 300,000 operations/s | 1.2 | 17 | 13 | 5.2 |
| Without standbys | 0.8 | 27 | 1.7 | 4.7 |
| With standbys, and all rows in RAM | 0.7 | 1.7 | 1.6 | 3.7 |

Without standbys only the first two seconds were slow, for an unknown reason. With them, the caches made 8,900 maintenance operations a second, each on a thread that shares an event loop's core.
A standby appended each newly read row within 100 ms, to one of hundreds of files, by a read and a write, and also if the file had that row. Each new segment's file was written twice, and then appended to.

Now the files take turns at 100 a second, a cached row only gets its level, and a new file takes its metadata along. The logs of a small cache may also hold four times as many entries before a merge. These were measured only together:

| For three nodes | Before | After |
|---|---|---|
| 460,000 operations/s: maintenance operations/s | 8,902 | 1,016 |
| SSD writes, MB/s | 68 | 20 |
| Write p99, ms | 1,061, 649 | 284 |
| 60,000 operations/s on three shared cores: maintenance operations/s | 9,420 | 702 |

**That did not bring the fetch p99 to 5 ms, and no run shows a gain in it.** The later runs differ in two more ways: their build also has replica reads, and other benchmarks used the other 18 cores, during which Valkey's CPU time varied by 70%.
The first, with 5 s of warm-up, had a p99 of 323 ms: two seconds with a mean disk read of 1.2 to 1.7 ms, and then 14 to 29 ms with saturated loops. [The others](release-measurements.md#hot-rows-on-ssd-beside-writes) were sampled from `/proc` each second; single fetches were not traced.

| Run | Its slowest seconds | Cause |
|---|---|---|
| Seed 0 for 75 s, whose seconds had a p99 of 3 to 333 ms | A loop ran for 88 to 95% of the time, and one waited for a core for 11 to 30%. The worst four had mean disk reads of 0.5 to 1.2 ms, against 0.36 in the median second | No spare CPU time. The nodes used 5.5 cores, 1.2 of them in control and background tasks, so a slow moment of the disk builds a queue |
| Seed 0 on the endpoint | The least busy loop ran for 79 to 92% | The same, with 0.4 cores more |
| Seeds 301 and 303 | The busiest loop ran for 83 to 94%, and the least busy one for 37 to 61% | Skewed keys or connections saturate one loop |
| Seed 302 | 82,000 to 108,000 disk reads/s of 1 to 2 ms each | The one disk of all three nodes is at [its limit](direct-ssd-reads.md#roofline) |

In the 75 s, slices of over 1 ms took about 3 s of the six loops' 450, and at most 10 ms each. So they are not the cause.
The remaining gain is in CPU time: a disk read costs about 20 µs here, estimated from the runs in RAM. No roofline ran beside these runs.

## Fifteen minutes

`tierkv bench tiers --direct --steady-phases 15 --duration 60s --backfill-size 0` ran once at `40479ef6`. All its processes shared four cores and the disk of a busy machine. No request failed.
Disk reads stayed at 88 to 90 for each fetch, and SSD writes at 0.38 to 0.43 TB per node and day after the first minute. A minute's p99 was 5 to 110 ms, against the roofline's 3 to 48; the median ratios were 1.79 at p50 and 1.21 at p99.
The nodes bypassed the disk 26 times, and the last minute still had no store read.

The same command ran near `57b9bbad` on three shared cores of a busy machine, without link-time optimization. No request failed, disk reads stayed at 88 to 92 for each fetch, and SSD writes at 0.38 to 0.46 TB per node and day after the first minute.
A minute's p99 was 8 to 257 ms, against the roofline's 3 to 75; the median ratio at p50 was about 2.1. In six minutes 0.02 to 0.64% of the reads used the store, and in the other nine at most 0.002%.
Builds shared that disk, so we suspect bypasses, but the run did not record them. No run of this length has had an idle machine.

A third run, also beside builds, recorded the counters of each minute. Of 67,365 fetches none failed, and they made 3,683 store reads:

| Cause | Store reads |
|---|---|
| Two minutes in which all three nodes bypassed the shared disk at once | 3,451 |
| Three minutes with 696 to 1,451 disk reads of over 20 ms; after 50 ms a lookup uses the store | 222 |
| False positives of filters, for absent keys | 10 |

So without stalls 0.015% of the fetches read the store. The nodes made 1.05 to 1.15 disk reads for each row from the SSD, which leaves little to remove.

## Comparable ratios

The roofline used the share of SSD hits since the start of the phase, which is too high while the RAM caches warm, and includes files that are still in RAM. It now follows the disk reads of the preceding slot.
These are three runs on 14 of 32 AMD EPYC cores, with other benchmarks on the rest. `tierkv bench tiers --direct --steady-phases 2 --ssd-size 60MiB --store-cores 8 --duration 12s --backfill-size 0`:

| Phase | Disk reads per fetch: nodes; roofline | Fetch p99, ms | p50 over the roofline's | p99 over the roofline's |
|---|---|---|---|---|
| First | 73-75; 72-73 | 3.6, 2.7, 2.6 | 1.35, 1.15, 1.18 | 1.12, 0.68, 0.77 |
| Second | 52-54; 48 | 3.1, 2.4, 1.8 | 1.55, 1.48, 1.46 | 1.73, 1.35, 1.08 |

The second phase has fewer disk reads for the same 200 rows, so the roofline falls by more than the fetch does. Its slow fetches were not traced.

At 460,000 operations/s, with `tierkv bench compare --roofline` and one run of each seed:

| Seed | Fetch p50, p99, ms | Roofline p50, p99 | Cores, of 6 |
|---|---|---|---|
| 0 | 4.2, 128 | 0.80, 5.4 | 5.5 |
| 301 | 3.6, 70 | 0.31, 4.0 | 4.6 |
| 303 | 1.5, 49 | 0.40, 1.9 | 4.4 |

So the time of the fetches' own disk reads does not explain this miss. Seeds 301 and 303 had 7 to 8 ms in earlier runs; the cause of that difference is not known, and single fetches were not traced.
