# Cache and TLB misses on the request path

## Problem

With all rows in RAM, an operation of seed 105 took 2.9 µs of CPU time at 1,000,000/s, and a write command 2.1 µs in user space. The kernel took 29%,
writes 29%, parsing and prefetching 12%, and control tasks 9%. Most hot instructions were loads.

All figures are from one 8-core virtual machine, with builds without LTO. Identical runs differ by 15% or more.

## A wrong guess

36 namespaces were 10-40% faster than 480, so the work for each namespace in a commit was suspected: its segment, filter and checksum.
That is about 2% of the profile, so the stream log's format is unchanged. More namespaces mainly cost cache misses on their state, in every command.
Misses are not the whole cost either: with 2,560 rows in 6 namespaces, a write still took 1.35 µs.

## What a prefetch costs

| Microbenchmark | ns |
|---|---|
| Dependent load from DRAM; the same within 8 MB | 150-195; 143 |
| Prefetch that misses the TLB, between other work | 14-80 |
| **The same in a burst of 16** | **3-15** |
| Reading one of 32 rows of 8 cache lines: cached; without prefetch | 105; 819 |
| All first lines prefetched, then the rest. Beyond about 100 pending prefetches, they appear to be dropped | 323 |
| **Prefetched row by row** | **165** |
| Uncontended atomic operation | 6 |

The non-temporal hint gained nothing.

## Decision

- The connection prefetches in stages, each a short loop over a group of requests: buckets, namespace state, the memory that writes append to, and rows.
  The writer's state is loaded rather than prefetched, because a load is never dropped.
- A write's transaction lives on the stack, and borrows its inputs. The index sums its memory use only at a flush's cut.
- A stream log is encoded in one pass.
- `HMGET` loads all its entries of a row above 1 KiB before it compares any. Serial misses had made it 17% of seed 108.
- Handlers take `&Request`. Copying it stalled store forwarding, for 1-2% of the samples.
- A flush merges dirty positions by sorting one range at a time: 9-21 ns for each, against 14-48 ns with a heap.

Sequential runs at a fixed rate were inconclusive; one pair even favoured the old build (1.89 against 2.07 µs). So two single nodes ran at the same time, on different cores:

```sh
taskset -c 0-3 tierkv bench compare --system old=OLD_BINARY --port 13000 --seeds 105 --rate 500000 --duration 8s \
  --nodes 1 --namespaces 160 --store-cores 1 --generator-cores 2 --total-memory 5GiB
```

The second used cores 4-7 and port 14000. The new build includes [input coalescing](input-coalescing.md), but not the last two items.

| µs per operation | Pair 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before; pairs 4 and 5 with LTO | 2.57 | 2.22 | 2.42 | 2.32 | 2.05 |
| After | 1.89 | 1.86 | 2.29 | 1.99 | 1.88 |

## Capacity

Single searches of `tierkv bench compare --system tierkv --system valkey --seeds SEED --duration 5s`, in thousands of operations per second.
The host was busier in the later runs, which also include a new flush schedule, so compare ratios.

| Seed | Rows | Before: tierkv / Valkey | Ratio | After | Ratio |
|---|---|---|---|---|---|
| 101 | Small | 1,007 (LTO) / 712 | 1.41 | 798 / 522 | 1.53 |
| 103 | Small | 953 / 673 | 1.42 | 897 / 565 | 1.59 |
| 105 | Small | 1,345 / 1,553 | 0.87 | 1,559 / 1,428 | 1.09 |
| 107 | Small | 800 / 872 | 0.92 | 754 / 806 | 0.94 |
| 102 | Large | 1,008 / 848 | 1.19 | 898 / 800 | 1.12 |
| 104 | Large | 847 / 1,067 | 0.79 | 806 / 921 | 0.88 |
| 106 | Large | 2,399 / 1,555 | 1.54 | 2,071 / 1,511 | 1.37 |
| 108 | Large | 673 / 123 | 5.47 | 671 / 122 | 5.50 |

The geometric mean went from 1.12 to 1.25 for small rows, and from 1.68 to 1.65 for large ones. These seeds were used for tuning.
The goal of 2 is missed. Outside the kernel and the prefetch loop, no function now exceeds 8% of a profile.

With [shorter turns](event-loops.md#a-preemption-lengthened-the-next-turn), seed 107 gave 800 / 713. One node served 798,000/s of seed 101 with
`--nodes 1 --node-cores 4 --store-cores 1 --generator-cores 3`, where the generator was reported as the limit, and 299,000/s with one core: a factor of 2.7.
That seed has only 6 connections for the 4 loops.

## What limits the search

It ends on the fetch p99, often with a quarter of the CPU time unused. In a profile of seed 101 at 500,000/s, the nodes had about 70 gaps of 3.5 ms
in 15 s, all at the same phase of a 100 ms period. The likely cause is a process of the machine with a higher priority. Near capacity, slow
fetches come in episodes of 100-600 ms in which one node is over 90% busy with its usual work.

A generator that busy-polls changed 2.19 µs to 2.06, and did not improve the p99, so the benchmark is unchanged.
