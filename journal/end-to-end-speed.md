# The reference load, end to end

## Problem

The first quiet run of the reference load (three nodes on 8 cores, 2 million hashes of 1 KiB) had a fetch p50 of 92 ms,
and over 1% of fetches failed. The target is a p99 of 5 ms. It is still missed; `docs/performance.md` has the figures.

## What was tried

One run of 8 to 10 s each, on the quiet machine. Runs vary widely, so only large differences mean anything.

| Change | Fetch p50 / p99, ms | Cores | Result |
|---|---|---|---|
| None, under `perf` | 121 / failures | 6.7 | The generator's own send delay had a p99 of 101 ms |
| `MIMALLOC_PURGE_DELAY=-1`, under `perf` | 112 / failures | 6.6 | No gain |
| That, and 256-byte rows | 191 / failures | 5.8 | The row size is not the cause |
| No purging, cache on tmpfs, epoll sockets | 3.1 / 227 | 7.1 | Failures fell tenfold, so the disk matters |
| Reserved descriptor table; 4 generator threads, not 8; writes pipelined every 5 ms; a read-only warm-up | 2.8 / 43 | 6.6 | Kept. Send delay p99 0.6 ms |
| That, without writes | 1.2 / 5.4 | 6.4 | Reads alone keep the client threads 85% busy |
| That, with writes, and compaction under `SCHED_IDLE` | 1.4 / 7.7 | 6.1 | Inconclusive: almost no compaction ran. Not kept, because it may starve compaction |
| Cache on tmpfs with `--disk-io pread` | 309 / failures | 7.8 | The thread pool costs 2.4 cores |

The kept row is four changes measured together, and three of them change the load, not the server. Only the descriptor table
is a product change: the kernel waits for an RCU grace period each time it doubles the table of a threaded process, which
is the likely cause of the send delay. Its own gain was not measured.

## Wrong guesses

- **Allocator purging.** On a loaded machine, clearing fresh pages was 17% of the profile. On the quiet one, after
  its memory had been touched once, it was 0.4% with purging on. The cost was probably the hypervisor's first-touch fault.
- **A hot spot.** The profile is flat: wake-ups 9%, `memmove` 5%, CRC 4%, context switches 3.5%, LZ4 3%, allocation 3%.
  Client threads take 75% of the time, compaction 17% and commits 6%.
- **tmpfs as a stand-in for one disk per node.** Its reads go through kernel or pool threads, which take the nodes' cores.

## The final comparison

After [read priority](read-priority.md) and a third thread for each node, three alternating rounds of 20 s gave these fetch p99 values, in ms.
The backfill is now a second generator, so its figures are not comparable with earlier ones.

| Case | `baseline` | 96cbc88 |
|---|---|---|
| Full load | 18, 13, 58 | 19, 7.2, 11.6 |
| Half load | 97, 53, 92 | 3.6, 3.0, 3.6 |
| Full load and a backfill | Over 1% of fetches failed in each | 66, 28, 28, with no failed fetch |

- `baseline` also ran with three threads here. With two threads, a different load phase and 9 s cases it had measured 45 to 5,000 ms at full load,
  so much of the gain over the first published 60 ms may come from the setup.
- At half load, `baseline`'s median second has a p99 of 3.1 ms, so its tail is a few stalls. They are gone, probably through gradual deletion.
- The full load has a higher p99 than the same load with a SCAN (6.7 to 8.4 ms). It is the first case after loading, which may be the
  cause; the order was not varied. By the median second, a SCAN adds 15%.
- A trial of the command on a9efe20, in another virtual machine and with cases of 8 to 10 s, was worse at full load: 78 ms (7.1 ms in the
  median second), while over 1% of `baseline`'s fetches failed. So three rounds on one machine understate the variation.
- In one round, 3% of the backfill's writes failed. The suite does not record the error codes.

## Not tried

One machine and disk for each node; runs of several minutes; the reference cases in another order.
