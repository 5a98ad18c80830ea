# Measuring 40 machines

The figures are in [docs/performance/fleet.md](../docs/performance/fleet.md).

## Version 0.3.0

### Questions that one machine left open

Forty node processes saturate 32 cores at 100,000 reads/s. There the cold start's slowest read took 2.8 to 3.1 s, against a limit of 2 s, and saturation cannot be told from a bug.
The outage needs queues of 200 MB instead of 1 GB, and no p99 of 40 or 120 nodes can be measured at full rates.

| | Question | Smallest setup |
|---|---|---|
| A | On 40 nodes in three zones, at 400,000 reads/s in fetches of 200 and of 20, beside 60,000 writes/s, through the endpoint: what is the fetch p99 beside a Valkey cluster's, and what do the loss of a node and of a zone cost? | 40 machines, which also run the generators |
| B | Do the 20-minute outage with queues of 1 GB, and the cold start under a cap for each prefix, pass at full rates? | 40 machines of two cores, a store and a generator |
| C | Do 120 nodes carry 1.5 million reads/s and 225,000 writes/s within twice that p99? | 120 machines, only if A shows that the network can carry it |

Earlier, the test network's user-space tunnels limited 40 two-core machines to 120,000 reads/s. So a first test on a few machines asks how many packets and bytes a tunnel carries with 2, 4 and 8 cores, which sets the machines' size.

## Version 0.2.0

Issue 26 stays open: 1,000 nodes, S1's drain, S2 with prefix caps, failed writes in planned moves, and the one-copy kill.

The kill and the return at 1,000 nodes were not measured, because no attempt reached a steady state:

| Attempt | Outcome |
|---|---|
| Two, on 80 cores | No idle CPU. Nodes flapped between healthy, `Slow` and `StoreUnreachable`; in the first, 17 exited at startup |
| 20 machines of 8 cores, two stand-ins | The stand-ins exhausted their 20,000 file descriptors |
| The same, with 22 stand-ins | 1,000 live nodes and 59% idle CPU, but store requests stalled, `StoreUnreachable` flapped, and most writes timed out |

The tunnels, the router's LIST fan-out and a regression since 0.1.0 are all possible causes. Run 0.1.0 on the same setup first.
Nothing bounds the share of nodes that are `StoreUnreachable`. `TIERKV STATUS` sends one datagram per namespace, so the generator's
write barrier took over 8 minutes at this size.

Two runs on 40 machines were discarded. Restarting with smaller SSD caches, for one copy, left 6-18 store reads per 100 fetches before
the kill. A script error lost the run at 170,000 reads/s.

The remaining sections describe 0.1.0, whose scripts were replaced.

## Separating the network from the server

The first run at the reference load had a fetch p50 of 33 ms while each node used 0.7 cores. Three controls located the time:

| Control | Result at 400,000 reads/s | Conclusion |
|---|---|---|
| UDP echo from 16 machines, during the load | p50 12 ms, against 4 ms at low load | The tunnels queue packets |
| `--read-lease 1s` | p50 9 ms, the same as the echo | The rest is the witnesses' round trip and the wait for a round |
| 640 rows per fetch | 4 million reads/s on 0.84 cores per node | Rows are cheap and packets are not |

About 90% of confirmation rounds were hedged, because the 1.5 ms delay is below this network's round trip. A delay that follows
the round trip would save two of a round's six datagrams, an estimated tenth of a node's packets. It was not tried: a round
trip of 1 ms is below the delay, and the hedge also hides one slow witness.

## Two discarded scaling runs with wrong answers

Both were errors in the procedure.

**`Lost`, 1.4 million times.** Five generators began to load early, and their second seed address still belonged to the 5-node
cluster. The topology refresh asks each seed in turn, so after 2 s they wrote to that cluster. All 2,251 distinct keys in the
reports' examples were from the last fifth of those five generators' shares. Every third one was looked up in the 5-node cluster,
whose own data set does not include them, and all 751 were there.

**`Stale` and `Resurrected`, 578 times.** Each generator started its next run as soon as it had finished, and one was 2.6 s
behind. The oracle treats another run's value as older than all of its own. The late generator reported the next run's values
as stale in its last 0.2 s. Four others reported as resurrected its last writes, to rows that they had just read as absent;
the rows of the examples examined were all its own. With a barrier between the runs, and a verify phase, there was no wrong answer.

`tierkv bench` detects neither mistake.

## Percentiles of several generators

The reports hold percentiles, not histograms, so they cannot be pooled exactly. The pooled value lies between the generators'
lowest and highest. The tables use the median generator, and the plots add the highest, which was 1.2 to 1.5 times the median
in most steady runs.

## The SSD's share

The first single-node run sized the SSD cache at 27% of the tables. They are compressed and the cache is not, so it held 22% of
the rows, and the steady hit ratio was 0.805. At 27% of the rows it is 0.822. That run agreed on the rest: 2 s against 15 s for
warm-up, and a hit ratio of 0.829 before a rewrite and 0.818 during it.

The binary has no switch that disables warm-up. Demand loading is therefore measured on the first start after the load, when no
heat summary exists. That start still preloads filters and indexes, which favours the baseline.

## The second measurement

| Figure | First | Second | Likely cause; not isolated |
|---|---|---|---|
| Errors after a cold restart of 40 nodes | 41 s | 15 s | Standbys wait, and the store layer handles congestion better |
| Hedged confirmation rounds at the reference load | 90% | 4% | The delay follows the round trip |
| Fetch p99 at the reference load | 78 to 116 ms | 82 to 84 ms | None of it is the server's |
| 600,000 reads/s | No errors | 0.5% failed | Half as many generator machines, so each of their tunnels carried twice the packets |
| One node's steady hit ratio with writes | 0.822 | 0.860 | [Heat moves to a row's new version](ssd-cache.md) |

Throughput again measured the tunnels. To see the product's scaling we held the load per node constant and measured the server's own
CPU time: 56, 60, 62 and 63 µs per read at 5, 10, 20 and 40 nodes, writes included. Limiting the server with a cgroup would have made
it the bottleneck, but its pauses of up to 100 ms would also have stopped the heartbeats.

The first failover run with small standbys showed no difference between having them and not: over loopback, the new owners
loaded 240 MB in one second. The difference appears only with a limited link.

A hit-ratio run that shared an 8-core machine with four other nodes gave 2.0 times the ideal, and 1.39 alone. The cache's writer has
a low priority, and the SSD stayed up to a fifth empty. A node that is short of CPU therefore also misses more.

## Open questions

- At Zipf 1.3 with writes a real node misses 1.92 times as often as the ideal, and the tree in simulated time 1.45. We suspect replaced
  files that wait for the collector, at a write rate of half the cache per second; that was not tested.
- Standby downloads raise the read tail when they fill the link. They have no rate limit of their own.
- A small restart with the disk intact still downloaded 30 MB. Markers that were not yet written at the SIGKILL are the likely cause.
