# The reference load with SSD caches

## Problem

After the rewrite of the node, `tierkv bench compare --seeds 0 --caches ssd` failed requests at 460,000 operations/s, and at half that rate.
At the full rate the disk served only 11,000 reads/s while the cache refused lookups. All figures are single runs on 8-core virtual
machines with one virtual disk, and the new builds have no LTO.

## Permits waited for the event loop

A node has 96 permits for SSD lookups. A freed one passed through three tasks until its next read had completed, and each task queued behind
all connections. So a saturated loop left the disk idle, and admission took the low completion rate for an overloaded disk.
Now a caller that lacks a permit reaps its thread's completions, and starts the oldest queued reads itself.
More permits were not tried, because their count keeps submission from blocking.

| 230,000 operations/s for 10 s, 3 nodes of 1 core | Failed requests | Fetch p50, ms | µs per operation |
|---|---|---|---|
| 0.1.0, 9 namespaces | 0, 0 | 12, 11 | 12.6, 12.5 |
| Before, 480 namespaces | 204,000, 82,000 | Failed, 586 | 14.8, 13.9 |
| After | 5,900, 39,000 | 406, 512 | 13.3, 13.2 |
| After, with the default `memtable_size` | 0 | 95 | 12.9 |
| After, 9 namespaces | 0 | 193 | 13.1 |

Pairs are from two machines. The SSD cache no longer refuses lookups, but the cores are saturated and requests still fail.
**0.1.0 remains better at this load.** The benchmark's `memtable_size` of 2 MB makes 480 namespaces flush 900 times in a trial, against 40 with 9.
Filter probes took 10% of the samples; a miss probes the filters twice. Nodes of 2 cores failed no request at this rate.
One of two unthrottled loads with 9 namespaces failed writes and lost a connection, and so had no trial.

## The full rate was not reached

With 3 nodes of 2 cores and the generator on a second machine, both versions failed requests at 460,000 operations/s: 0.1.0 failed 27,000 in 20 s
on 4.3 cores, at 81,000 disk reads/s, and the new build 284,000 on 5.1 cores, at 61,000. We suspect the shared disk.
The 11.6 ms that 0.1.0 reported came from another machine, with warm RAM caches and default memtables.

That earlier method, with rows of 1 KiB, timed out in both versions, with many TCP retransmissions between the machines. In both, the next run
then read values of an earlier run over its own acknowledged writes: 4,255 wrong answers with 0.1.0, and 2,664 now. Closed client sockets
had [delivered their writes late](delayed-writes.md).

## The full rate, after direct SSD reads

With [direct SSD reads](direct-ssd-reads.md) and fewer flushes, on an idle 32-core virtual machine (AMD Zen 3 or 4, one virtio disk). Three alternating runs, without a failed request or a wrong answer:

```sh
tierkv bench compare --system 'tierkv=tierkv --memtable-size 64MiB --segment-size 64MiB' --seeds 0 --caches ssd \
    --rate 460000 --node-cores 2 --generator-cores 6 --store-cores 3 --warm-up 15s --duration 20s
```

| | Fetch p50, ms | Fetch p99, ms | Cores | SSD reads/s |
|---|---|---|---|---|
| 0.1.0, 9 namespaces | 3.9, 3.2, 3.0 | 29, 20, 20 | 4.7-4.8 | 70,000 |
| 480 namespaces | 1.0, 0.8, 0.8 | 12.9, 4.3, 37 | 4.4-4.9 | 47,000 |
| The same with the benchmark's 2 MB memtables and segments | 1.0, 1.2, 0.9 | 563, 44, 19 | 4.7-4.8 | 67,000 |

Default memtables hold more rows in RAM, which saves a third of the SSD reads. About half of the seconds have a p99 under 2.5 ms.
**Only one run in three met 5 ms**, and the cause of the slow seconds was not found on this machine.

## The cost of 480 namespaces in RAM

| Seed 1, capacity in thousand operations/s | 3 namespaces per node | 480 in all |
|---|---|---|
| 3 nodes of 1 core | 1,306 | 1,131 |
| 1 node of 1 core, cache directory in RAM | 474 | 356 |

The factor of three in [row-index.md](row-index.md) did not reproduce, so nothing was changed for it. At 800,000 operations/s on 3 nodes, control tasks
take 8% of a core instead of 4%. One node with all 480 has about one long control slice for each commit.
