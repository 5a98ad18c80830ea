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

### What the test network carries

One Valkey server and one generator, on two machines. Each cell is the p50 and p99 in ms of one run of 3 s, and the cores of the generator's tunnel.

| Load | 2 cores | 4 cores | 8 cores |
|---|---|---|---|
| 1,000 single reads/s | 3.6, 14; 0.16 | 1.8, 4.6; 0.09 | 1.5, 3.8; 0.12 |
| 40,000 | 9.6, 38; 0.62 | 3.2, 20; 0.60 | 3.2, 32; 0.73 |
| 80,000 | 48, 503; 0.63 | 11, 82; 0.84 | 16, 210; 0.97 |
| 200,000 reads/s of 1 KiB, in fetches of 20 | 92, 899; 0.46 | 2.9, 29; 0.50 | 4.0, 15; 0.52 |
| 400,000 | Timeouts | 102, 2,044; 0.82 | Timeouts |

A tunnel has one thread, so more than four cores do not help. It carries about 40,000 requests or 200 MB a second. So every machine runs a generator, and the cold start, which has only one, uses rows of 256 bytes.

### A first look, on noisy hosts

`a0447538` on 40 machines of four cores, with four stand-ins. The hosts stole 0.5 to 0.7 cores from the mean machine, and up to 2.6 from the worst. No answer was wrong.

| 400,000 reads/s | Rows | p99, ms | Server cores per node | Packets/s per machine |
|---|---|---|---|---|
| Valkey | 200 | 119, 606 | 0.18 | 8,400-8,800 |
| Endpoint | 200 | 197, 737, and 2% failed | 0.59-0.65 | 16,100-17,500 |
| Direct port | 200 | 631 | 0.42 | 15,500 |
| Valkey | 20 | 532 | 0.26 | 21,500 |
| Endpoint | 20 | 721, 1,344 | 0.74 | 24,300-25,700 |
| Direct port | 20 | 3% failed | 0.55 | 27,800 |

- **A slow network caused more packets.** A fetch of 200 rows cost 92 to 166 datagrams, where the cells predict about 25. Of the rows, 6 to 20% were hedged, and each group of hedges asks three witnesses.
- **The kill of a zone** failed 13,915 of 24,000 fetches in 12 s. After 3.5 s, 91 of 156 namespaces had a new owner. Replicas refused 48% of the hedges, and the store's four links were full. [Zone loss](zone-loss.md) has the fixes.
- The profile of a node was flat: 41% in the kernel, and no function of ours above 2.5%.
- Threads of the lowest priority that keep the cores from halting lowered the worst steal to 1.1 cores, but left Valkey's p99 at 119 to 199 ms. They were dropped.

Later runs started more machines than they needed, measured each one's steal for 10 s while idle, and kept the quietest.

### The outage

`238319ad` on 40 machines of two cores, with 16 stand-ins. It had never got through its last read: with 1,024 reads in flight, all of one slot, that was estimated at 48 minutes. With 32,768 it took 6.
The drain, which had failed in 0.2.0, took 38 s. One condition failed, for two reasons: [81 evicted hot rows](bugs/hot-rows-evicted-before-outage.md), and [a slow node's moves](bugs/slow-node-moves-during-drain.md).
The sweep that counted those rows added 240,000 reads to the scenario, after that condition had already failed.

### The release candidate

`d304b9e3` on the quietest 40 of 72 machines, with eight stand-ins. The selection helped little: the mean steal was 0.15 to 0.55 cores, and the worst machine's 0.8 to 2.6. Each step had a new run ID and the same workload.

| 400,000 reads/s | p50, ms | p99 over Valkey's, by pair | Packets/s: mean, busiest | Tunnel cores | Between zones, MB/s |
|---|---|---|---|---|---|
| Valkey, 200 rows | 65, 36, 12 | | 8,400, 9,100 | 0.49 | 205 |
| Endpoint | 53, 39, 43 | 1.42, 0.95, 1.53 | 16,800, 23,900 | 0.57 | 311 |
| Valkey, 20 rows | 98, 25, 33 | | 21,300, 26,400 | 0.63 | 224 |
| Endpoint | 84, 64, 77 | 0.19, 1.41, 0.35 | 27,200, 39,400 | 0.66 | 352 |

Five of six pairs are within 1.5 times Valkey's p99, but Valkey's own runs differ twelvefold, so that shows little. At 100,000 reads/s its p99 was still 131 ms, and the endpoint's 166.
A fetch of 200 rows still cost 90 to 105 datagrams, and 5 to 7% of the rows were hedged. With 20 rows, owners confirmed 1,200 to 1,600 rounds a second through the store, which probably explains the HEADs in the sizing table.

**Question C was not asked.** On 120 nodes a fetch of 200 rows reaches 97 owners instead of 40, so each machine would send about as many packets as with 20 rows here, and a quarter more. The witnesses' tunnels were already at their limit.

**Faults.** They ran one after another, 12 to 30 s after the previous node's return. Nodes also declared themselves `Slow` 25 times in 25 minutes. So many standbys were new, and probably cold.

| Kill of a zone | 100,000 reads/s | 400,000 |
|---|---|---|
| Failed fetches, in a run of 15 s | 478 of 7,700 | 17,240 of 30,400 |
| Takeovers mostly done after | 2 s | 6 s |
| Hedged rows that replicas refused | 40% | 36% |
| Store reads; shed store calls | 5,300; 82 | 49,600; 5,980 |
| Busiest node's cores, with one loop thread | 0.60 | 0.92 |

Failures outlasted the takeovers, while successors read their rows from the store. **Why the replicas refused is not known**: the script summed `tierkv_server_replica_refusals_total` over its causes.
The failures after one node's loss at the full rate are not isolated either. They came in the first 2 to 6 s, on a cluster whose p99 was already 0.5 to 1.3 s, and did not occur at a quarter of the rate.
In one kill, 106 fetches failed 8 to 10 s later, while another node was `Slow`. That node's machine did not report, because the script ended there; it probably got no metrics, which it now tolerates.

**From SSD**, with 8 MiB of RAM cache, nodes used 0.77 cores. Only 21 machines reported, because the procedure stopped their nodes while the others still read back their rows. The run began 26 s after a restart, and 27 of 10,900 fetches failed.

**The sizing table.** Growth multiplies commits by 3, and reads and bytes by 3.75. RAM is the 10.7 GB of [a full node](../docs/performance/full-size.md), 7.7 GB for its standbys' metadata, 5.5 GB for the index of 6 TB of SSD, and 2.3 GB for the queue and the replicas.
Packets had up to 60,000 bytes, so a real network adds some headers.

### Many small nodes

`python3 -m benchmarks.cluster.many_nodes --nodes 50` runs one-thread nodes with three namespaces each. This is one run on 32 idle AMD EPYC cores; costs are per node.

| Phase | Seconds | Datagrams | Store requests | CPU time, ms | Takeovers in all |
|---|---|---|---|---|---|
| Start | 2.6 | 332 | 171 | 159 | 150 |
| Idle | 1 | 90 | 4 | 13 | 0 |
| Kill | 1.1 | 151 | 15 | 20 | 3 |
| Join | 1.9 | 226 | 34 | 41 | 5 |
| A fifth of the nodes at a time lacks the store for 1.5 s | 20 | 1,823 | 109 | 302 | 6 |
| Start of 1,000 nodes, which saturate the cores | **[Over 110](bugs/thousand-nodes-are-unstable.md)** | 9,922 | 762 | 2,580 | 3,496 |

## Version 0.2.0

These stayed open: 1,000 nodes, S1's drain, S2 with prefix caps, failed writes in planned moves, and the one-copy kill.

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

### Faults on the direct port

Each figure is from one run, and no answer was wrong. Forty nodes in three zones serve 80,000 reads/s in fetches of 20 rows, and 12,000 writes/s. Without a fault, the fetch p99 is 47-52 ms,
mostly the network's, and no read waits for the store. Recovery means a p99 within 1.5 times that, and at most 0.5 store reads per 100 fetches.

| Event | Recovery, s | Store reads per 100 fetches, worst second | Failed fetches |
|---|---|---|---|
| A node is killed | 3 | 2.2 | 899 |
| A node freezes | 6, when its requests time out | 5.1 | 842 |
| A node is stopped half of the time | 5 | 1.0 | 0 |
| 40 ms of delay | 7 | Under 0.3 | 0 |
| 5% packet loss | 8, and one slow second at 11 | 1.0 | 0 |
| A disk with 100 IOPS | 9 | 28 | 1,621 |
| Only clients cannot reach a node | 17; it is ejected after 9 | 0.9 | 17,262 |
| A zone is killed | 8 | 134 | 16,737 |
| The zone returns | 9 | 0.8 | 0 |

A node's failover takes about 1.6 s, and gives 12 nodes a thirteenth namespace. Their command rates rose by at most 10-12%.
Afterwards each older connection gets `TRYAGAIN` for one write.

In a [planned move](../docs/design/takeover.md#planned-moves), reads wait 3-10 ms on loopback, and at most 32 ms.

| Other runs | Result |
|---|---|
| Rolling restart | No fetch failed. 121 writes failed, all at one CPU-starved generator. Fetches over 50 ms rose from 1.4% to 2-4% |
| Growth from 3 to 40 nodes on 20 machines, 16,000 reads/s, with the fix in `12ff68e` | No fetch failed, and 0.8% took over 50 ms. 52 writes got `TRYAGAIN` |
| A hot key, 250 ms more store latency, or 120,000 reads/s | No node was ejected. `112cd51` ejected one at 160,000 reads/s |
| A kill with one cached copy | No valid measurement |

### Scenarios of 0.2.0

| Scenario | Machines | Result |
|---|---|---|
| S1: 20 minutes without the store, 60,000 writes/s, queues of 1 GB | 40 nodes on 20, store on 8 | **Failed**: some writes still timed out 120 s after the outage; the limit is 60 s. The outage's own conditions held: 48 million cached reads without an error, cold reads refused within 1.55 s, and memory growth of 912 MB. The final read was stopped after 5.5 million rows |
| S2: cold start under 400,000 reads/s, one cap of 3,500 GETs/s | 40 | Passed; slowest read 1.84 s |
| S2, 16 prefix groups of 220 GETs/s | 40 nodes on 20 | Passed; 1.97 s |
| S2, a cap for each prefix | 40 nodes on 20 | **Failed**: 2.09 s during the takeovers; the limit is 2 s. The store machine's link, not the cap, limited reads |
| S3: one hour of churn | 6 | Passed: 703 kills, 644,944 tables replaced, no garbage left |
| S3, with kills at 20 chosen store requests | 1 | Passed: 1,718 kills, 619,726 tables |

S2 used rows of 256 bytes, which one generator's link can carry.

### Method of 0.2.0

| Part | Setup |
|---|---|
| Nodes | Virtual machines with 2 AMD EPYC cores, 8 GiB and a virtual disk; 480 namespaces |
| Other machines | Eight generators, and four stand-ins with `--latency s3` in a tmpfs |
| Data | 10 million hashes of 1 KiB, of which 27% are read, with Zipf 0.8. RAM caches hold 2.5% of those, and SSD caches 2.5 times their size |
| Network | User-space tunnels on the machines' own cores, with no added delay between zones. Speeds vary, and processors by up to 2x |
| Commits | Faults and the last two S2 variants: `94a1d17`. S1 and the first S2 variant: slightly earlier builds. S3: `112cd51` |

The network carries 120,000 reads/s without errors, so 80,000 is the most that two zones can serve. Percentiles are the median generator's.

The scripts are in `4bf5ca24`.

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
