# Fetches beside a backfill

## The problem

An unthrottled backfill raised the fetch p99 about four times, however short its [slices](overload.md) were. It takes all idle time, and its commits
and flushes come on top. So it must be slowed, while a paced writer at the same rate must not be. Clients do not say which they are.

`tierkv bench backfill --runs 3 --duration 15s` measures it: three nodes of one core, 230,000 operations/s, and 65,536 backfill writes in flight.
The machine has 8 virtual cores. The p99 without a backfill varies from 1.3 to 5 ms, so single ratios are noisy.

## Designs

| A connection is limited if | Ratio of fetch p99 | Backfill, thousand writes/s | Verdict |
|---|---|---|---|
| Never | 3.5-4.2 | 195 | |
| It has mostly waited for slices for 300 ms | 2.5-3.5 | | Too slow to detect a backfill |
| It has been behind its input for 30 ms; share of 3% | 1.3, 2.3 | 28-36 | |
| The same at 8% | 6.8, 0.9, 2.0 | 235, 105, 130 | Bistable: the backlog collects on one connection, and the others look paced |
| The same, also charged for the excess of other writers | 2.3, 2.0, 2.2 | 329-350 | Writes had become cheaper, so that the limit hardly applied |
| 15 ms, 5% | 2.1, 1.5 | 239, 106 | |
| 6 ms, 8% | 1.5, 0.8 | 149, 171 | |
| 6 ms, 4% | 1.0, 1.5 | 76, 74 | |
| **6 ms, 6%, after a grace period** | 1.2, 1.4, 1.4, 1.9 | 137-145 | Chosen. No write failed |

The target of 1.2 is missed. With `--write-concurrency 262144`, one run gave 2.5. An earlier series of the chosen design gave 1.7, and two runs that are invalid because the generator stalled.

## Paced writers

A paced writer that falls behind looks like a backfill, and under a fixed limit it would never recover. Two rules prevent that:

- The limit applies only beyond twice the rate that writers have had without a backlog.
- A writer that began with a backlog had no such rate, and stayed at 330,000 of 505,000 writes/s for good. So the first 2 s of a backlog are unlimited.

Near capacity, backlogs of 6 ms are frequent. `tierkv bench compare --seeds 105 --nodes 1 --rate 450000`, which starts at 95% CPU, had a write p99 of 550 ms, against
390 and 443 ms without the limit. Counting a window as paced if backlogs were a third of its work gave 392 ms. But backfills then passed as paced, with ratios of 1.4 to 6.2, so that was reverted.
The capacity search of seed 105 on three nodes found 1.23 million operations/s with the limit, and 1.01 million in a noisier run without it.

One case remains. A job that starts with more than 2 s of backlog is a backfill to the node, and if its normal rate exceeds the limited one, it does not catch up.
`backfill_percent` can be raised at run time.
