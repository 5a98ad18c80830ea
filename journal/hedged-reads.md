# Hedged reads

## Problem

A fetch of 200 rows touches every node. On 12 nodes, a kill made 1,467 fetches take over 50 ms, the slowest 1.0 s, and a stall of 50 ms on each node every 10 s gave a p99 of 48 ms.
[Replicas](replica-reads.md) can answer those reads. The entry node must decide when to ask them, without breaking the order of a connection or causing an overload.

## Options

The review's figures come from a queueing model of 40 nodes.

| Question | Option | Verdict |
|---|---|---|
| The unit of a hedge | The batch for one owner | Rejected. It has several replicas, one write disqualifies it, and reads that wait for a dead owner are in no batch |
| | The first read of each slot | Rejected. A hash tag or a hot key would take one round trip for each read |
| | **The leading reads of each slot, beside their attempts on the owner** | Chosen (F9). A refusal or a silent replica changes nothing |
| Overload | No budget | In the model, a p99 of 4.5 s at 88% CPU, against 29 ms with a budget and 71 ms without replicas |
| | Only a budget | 5% does not cover the share of one dead node in 12 |
| | **A budget for late reads, and none for silent links** | Chosen (F10) |
| Silence | No response for 5 ms | Rejected. One cold read on an idle link looks the same, so a cold start would double its GETs |
| | **No response since a probe** | Chosen. A busy link needs no probe |
| The delay | A fixed 1.8 ms | Not built. In an overload every read would be late, and every link silent |
| | **1 to 10 ms, so that 1% to 2% of the reads are late** | Chosen. It changes once in 100 ms, so one stall does not move it |

The first hedge always reads only caches. The store costs a second round trip, which is small beside a GET, and keeps one miss from delaying the other reads of its hedge.

The simulation has four planted bugs: a hedge that passes a write, either copy's reply after the other's, and a hedge that joins a round which has started. Its first 60 seeds found each. Of 3,000 further seeds none had a wrong order, and 7 missed a deadline by up to 0.8 s; their causes were not examined.

## Results

`tierkv bench faults --nodes 12 --zones 3 --store-cores 1 --total-memory 24GiB`: one core for each node, 480 namespaces, a million hashes in RAM, fetches of 200 rows, and the stand-in with S3's latency.
Two clusters ran side by side on a virtual machine with 32 AMD EPYC cores and one disk. Each figure is one run of 7 or 8 s, with about 10,000 fetches at 300,000 operations/s, where the nodes use 65% of their cores.
The capacity was not searched; the steady p99 exceeded 5 ms at that rate. No answer was wrong.

| Fault | Operations/s | Without replica reads | `c96649aa` | With Q8 and the present Q7, before `90742030` |
|---|---|---|---|---|
| None: p99, ms | 300,000 | 5.4, 18.7 | 8.1-9.8 | 7.2-9.3; 4.4 for one cluster alone |
| None: CPU µs for an operation | 300,000 | 23.3, 24.5 | 25.0-25.5 | 24.0-26.3 |
| None: write p50, ms | 300,000 | 140, 141 | 136-141 | |
| Freeze: slowest fetch, ms | 300,000 | | 20 | 89 |
| | 150,000 | | 15 | |
| Kill: slowest fetch, ms | 300,000 | 1,023 | 784 | 146, 651, 669, 693 |
| Kill: fetches over 50 ms | 300,000 | 1,467 | 361 | 110, 175, 8, 2 |
| Kill: slowest fetch, ms | 150,000 | | | 48, 57 |
| | 450,000 | | 263 | |
| Kill in an outage: failed fetches | 300,000 | | 2 | 5 |
| Freeze in an outage: failed fetches | 300,000 | | 20 | |
| Stalls: p99, ms | 300,000; last column 200,000 | 48 | 10.3 | 40 |
| Frozen zone: fetches over 50 ms (failed) | 220,000; last column 150,000 | | 2,713 (276) | 2,161 (672) |
| From SSD, freeze or kill: fetches over 50 ms, of 5,200 | 150,000 | | 29, 46 | |

`90742030` fixes two causes of these misses (below), and was not measured on that machine. On six nodes of a debug build on a busy one, a kill in an outage had fetches of 50 to 62 ms in most seconds before it.
Afterwards the slowest fetches of three runs took 12, 19 and 260 ms, that of a kill 44 ms, and stalls gave a p99 of 12 ms.

### After the changes for a lost zone

Each cell is one run with `--warm-up 15s --duration 6s`: the slowest fetch in ms, the fetches over 50 ms, and the failed ones. 300,000 operations/s give about 7,800 fetches.
The host delayed all cores by 3 to 8 s in a run of two clusters, and not in those marked *alone*. The columns are [the two steps](zone-loss.md).

| Fault | Operations/s | Standbys are no witnesses | Also, shorter takeovers | Floor |
|---|---|---|---|---|
| Kill | 300,000 | 186, 84, 0; alone 18, 0, 0 | 33, 0, 0 | Met |
| Freeze | 300,000 | Alone 282, 137, 0 | 34, 0, 0; alone 16, 0, 0 | Met |
| Cut off | 300,000 | 374, 222, 0 | 23, 0, 0 | Met |
| Kill in an outage | 300,000 | 46, 0, 0 | | Met |
| Freeze in an outage | 300,000 | 143, 17, 0 | | Missed |
| Stalls, for 10 s | 300,000 | A p99 of 7.6 ms | | Met |
| Kill, from SSD; about 1,300 fetches in 2 s | 150,000 | 306, 35, 0 | 69, 2, 0 | Met |
| Frozen entry node of the Python package, alone; 500 fetches | 300,000 | 227, 13, 1 | 26, 0, 0 | Met |
| Frozen zone | 220,000 | 1,529, 1,817, 28 | 353, 707, 0: 0.7 s of traffic | Met |
| Frozen zone | 150,000 | 1,101, 775, 0 | 1,536, 990, 0: 1.5 s of traffic | Missed |

The Python runs (`benchmarks/cluster/entry_faults.py`) are also the freezes alone. Before the cut in the last column, the steady phase had a p99 of 100 ms, which was not traced.

Open:

- **A zone's takeovers** still take 3 s with a stand-in of one core, and delay most fetches for one or two of them. The run that missed the floor fetched 72 rows and 62 metadata blocks from the store, and the other none and 6.
  We infer that successors lacked the segments of a recent flush, because [they do not read the replica's older tree](warm-standby.md#choice).
- **In an outage,** no replica refused a row as uncached in these runs, so the earlier failures did not recur and their cause stays unconfirmed. The 143 ms came 3 s after the freeze, beside a second cluster, and were not traced.
- **On a slow network,** with 40 machines whose hosts withheld CPU time, 6% to 20% of the rows were hedged, and a fetch took up to 166 datagrams instead of 25. By the code, silent links have no budget, and a replica's round is repeated after a fixed 10 ms.

## Failures and wrong guesses

- Every takeover delayed some fetches by 53 ms, even with a store without latency. The replicas were not the cause: the first batch for the new owner named the old epoch, and its entry round held the refusal until its timeout.
  A round now fails as soon as a witness knows a higher epoch.
- After a kill, a few fetches waited 0.7 s for the takeover. The guesses were a slow promotion and a busy disk, but it also happened with the caches in RAM. The code showed a read behind a hedged read of its slot that got no hedge:
  it had made no attempt of its own, so the scans had stopped. The simulation reproduces that.
- All hedges of one loop iteration shared a round. One that waited 46 ms for a silent witness then held the reads of a dead owner too. Each owner's hedges now have their own requests and rounds.
- The first version scanned a connection's late reads and probed their owners every few milliseconds. A cold start keeps reads late for 2 s, so the scans now back off.
- An owner that could not end its term started no swap, so no failed swap fenced it. While it was cut off it kept its namespaces, and stayed ready for the load balancer although it could answer nothing.
  It now reads the head each second, and stops once a successor has activated (Q7, `139ec59e`).
- One of 500 fetches of the Python package failed while its entry node was frozen. A mock reproduces such a failure: when the other node stalls too, refused hedges used up the four attempts. They no longer count.
- The first directed simulation failed in an outage because its nodes had no SSD. A replica keeps flushed rows that nobody writes only there.

## Not built

Reads from the copy in the entry node's zone, and the spreading of a hot key over both copies. The review estimates that the former saves $7,200 a month at the brief's load. It would send a read only to the replica at first,
and needs the marks in the entry node's round to cost no more than today's round trip.
