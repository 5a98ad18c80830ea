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

## What failed

- The first version left these reads out when a batch confirms its namespaces one by one, so a former owner answered from its SSD.
  The simulation's default seeds passed. `former_owner_answers_neither_from_its_ssd_nor_from_its_filters` found it before the change was merged.
- Registered buffers save 2 µs per read in the roofline's bursts of 160. In the node, with a copy out of them, submission fell from 7.4% to 7.1%. They need unsafe code and locked memory, and were dropped.
- Submitting and reaping at each 100 µs checkpoint of the loop made batches smaller: notifying the device rose from 3.3% to 4.3%, and p99 did not fall.
