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
