# Direct SSD reads

## Problem

With 480 namespaces, `tierkv bench compare --seeds 0 --caches ssd` saturated three cores at 150,000 operations/s, of which a fifth read the SSD.
The miss path took about a quarter of all samples in user space alone, twice the kernel's part of those reads. The last commit before this work is 112cd51.

Figures are from an 8-core virtual machine (AMD Zen 5, one virtio disk, ext4 without a journal, `discard`), unless stated otherwise.
Its speed drifted by 30% within minutes, so changes are compared by their shares of the profile.

## Roofline

`experiments/disk-roofline/roofline.c` reads 4 KiB pages of 1,000 files from one thread. Two runs:

| Burst | CPU per read, io_uring | AIO | Burst p50 | Reads/s |
|---|---|---|---|---|
| 1 | 37-42 µs | 35-41 | 0.09-0.11 ms | 9,000-10,000 |
| 4 | 13-15 | 14 | 0.12-0.15 | 27,000-30,000 |
| 16 | 7.0-8.1 | 5.7-7.1 | 0.27-0.31 | 52,000-54,000 |
| 160 | 5.6-6.1 | 4.3-4.9 | 1.5-1.8 | 91,000-102,000 |

A 200-row fetch with a fifth absent is a burst of 160. At the rate of `bench tiers`, such bursts alone have a **p50 of 1.9-2.2 ms and a p99 of 2.6-3.9 ms**,
so a fetch p99 of 2 ms is below this disk's roofline.

## Design

| Change | Share of samples before | After |
|---|---|---|
| A tree version has one array with the address of each small run's Bloom filter. A probe followed seven pointers for each run, and a miss probed twice | 7.5% | 1.7% |
| The connection polls the disk read, shares its batch's confirmation and one timer, and renders from the page buffer. A segment remembers its catalog entry | About 13% | About 7% |
| A key that the filters exclude is not cached as a tombstone (the row index's own functions) | 2.6% | 1.6% |

A direct read handles only a live row in one read of up to three pages. After a false positive, a cache miss, an expired row, an error, a deadline or 20 ms, it
continues on the general path with the same tree and the same disk read. So the rules for slow disks, expiry and shared GETs exist once, and a
read cannot see a later write of its own pipeline. The loads of writes and of commands with several keys start with the same step, and box the rest of the lookup.

Each read still allocates its arguments, its reply and a one-shot channel. All allocation is under 2% of the profile, so no slab was built.

## Wide fetches

`tierkv bench tiers --nodes 1 --backfill-size 0 --duration 15s`, one run for each line and four for the last. The machine's drift is as large as the first two gains.

| Change, in order | Fetch p50, ms | p99 |
|---|---|---|
| Direct reads of extracts | 4.9 | 9.3-12.2 |
| Submit every 24 to 32 reads, so that the device works during the other lookups | 4.1 | 8.4-10.6 |
| Beyond the 96 permits, submit for every 16th read instead of each | 3.8 | 9.9 |
| Rows in a file's log, where most rows of this workload start, are read directly too; and a fill leaves evictions to the background task | 2.2-2.6 | 4.9-5.5 |

The last two changes were measured together. Evictions had been 7% of the loop's samples. 176 permits gave no gain (4.5 and 11.5 ms).
Three nodes have a p99 of 4.2-5.2 ms, against 7.0-8.8 before. In one of the one-node runs, 82% of the fetches waited for the store, as also happened before this work; the cause is unknown. Valkey, from RAM, has 0.7-1.3 ms.

## The stalls are not syncs

Stalls of 10-40 ms had vanished in a run without `fsync`, and did so again here. That was chance. One run of 97 s at 110,000 operations/s
switched variants every 4 s; these are the shares of fetches above 5 ms:

| | All syncs | None for the rollback guard | None |
|---|---|---|---|
| Deleted files are freed | 3.1% | 2.4% | 1.3% |
| They are leaked, so nothing is discarded | 2.3% | 0.5% | 1.3% |

Every variant had seconds with a p99 above 10 ms, so the rollback guard keeps its syncs. In the roofline program, creating, deleting and syncing files
moved a burst's p99 by under 0.4 ms. Spinning CPUs, bulk writes and the hypervisor's free page reporting were further wrong guesses.

In a block trace the device completed nothing for about 2 ms at a time, also with only reads in flight. But the long episodes, of 100 ms and more, had a
saturated core with its usual profile: at 80% utilization, any slowdown of the virtual CPU builds a queue.

## What limits capacity

At 150,000 operations/s, 51% of the samples are in the kernel: TCP 19%, SSD reads about 15%, confirmation datagrams 4%. Waking the client
takes 6% and notifying the disk 5%; both exit to the hypervisor. No function of tierkv has over 2%.

Kvrocks kept all its data in the page cache, and reached 21,000-25,000 operations/s (`--keep-page-cache`). Without that it misses 5 ms even at 3,000/s, because
its one worker waits for each read. The first figure is therefore the more useful bar. tierkv's capacity rose from 71,000 to 145,000, 179,000 and 190,000, together with
fewer flushes and a cheaper RAM path. 0.1.0 reached 5,000, 32,000 and 82,000 in the runs between them.

With `--disk-io aio --network-io epoll`, uniform reads at 40,000/s, of which 91% reach the disk, took 33.1-36.9 µs each, against 36.4-40.3 with io_uring
(whole nodes, three alternating runs; seed 0 with 1,024,000 rows, no skew, no absent keys and no writes).

## What failed

- The first version left these reads out when a batch confirms its namespaces one by one, so a former owner answered from its SSD.
  The simulation's default seeds passed. `former_owner_answers_neither_from_its_ssd_nor_from_its_filters` found it before the change was merged.
- Registered buffers save 2 µs per read in the roofline's bursts of 160. In the node, with a copy out of them, submission fell from 7.4% to 7.1%. They need unsafe code and locked memory, and were dropped.
- Submitting and reaping at each 100 µs checkpoint of the loop made batches smaller: notifying the device rose from 3.3% to 4.3%, and p99 did not fall.
- Holding new reads until one in flight completes saved 4% of the CPU time in one pair of runs, and no latency. It would need a timer below 1 ms, and was dropped.
- `SCHED_BATCH` for the threads of file operations cut background slices above 1 ms from 12 to 1 a second. But a saturating backfill then failed 14,800 writes instead of 1,300.
