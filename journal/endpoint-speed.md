# The speed of the rewritten request path

[Performance](../docs/performance.md) has the current figures. Unless stated otherwise, those here are of `tierkv bench compare` with three one-core nodes and 480 namespaces.

## The rewrite by itself

[The pipeline](pipeline-order.md) and the link driver were measured only together, at `4517c622`, with 200,000 reads/s and 70,000 writes/s. Three runs of 8 s on an idle virtual machine:

| Seed | Endpoint: fetch p99, ms | µs per operation | Direct port: fetch p99, ms | µs per operation |
|---|---|---|---|---|
| 0 | 8.8, 5.6, 8.7 | 10.0-10.5 | 2.2, 2.0, 2.7 | 8.3-9.5 (0.2.0: 7.7-8.5) |
| 1 | 3.8, 3.6, 3.3 | 9.6-9.9 | 1.8, 2.0, 2.1 | 6.7-6.8 |
| 3 | 3.3, 2.8, 3.3 | 8.3-8.6 | 1.5, 1.5, 1.5 | 5.2-5.5 |
| 4, with a backfill | 4.8, 4.2, 3.6 | 8.8-9.5 | 1.5, 2.0, 1.8 | 5.9-6.5 |

A review had measured 6 to 46 ms on the endpoint of 0.2.0 at lower rates, and 79 to 171 ms beside a backfill. Its prototype of one read batch for each owner gave 2.2 times the read-only throughput.

## The link driver

In 0.2.0 a message passed a channel, a link task, a `FuturesUnordered` and a oneshot, and had its own system calls. Links now run inside the socket driver's task.
The frames of an iteration share one TLS record and the clients' `io_uring` submission, and an owner starts a batch in the call that decodes it.
The review's prototypes bounded two alternatives on 12 nodes: links without TLS saved 7 to 11% of the CPU time, and delaying writes for 10 ms to share messages 1 to 3%. Neither was adopted.

## Profile and roofline

Seed 0 at 300,000 operations/s and 88% CPU, on a shared Intel Xeon machine, before the changes below:

| Work | Share | Also on the direct port |
|---|---|---|
| Socket sends and receives, confirmation rounds and wake-ups | 27% | About half |
| Running the commands, with their prefetches | 16% | Yes |
| Commits, flushes and store requests | 16% | Yes |
| The feed and the replicas | 8% | Yes; not in 0.2.0 |
| The entry node's pipeline, parsing and replies | 17% | Parsing |
| The owner's streams, and its second parsing | 9% | No |
| TLS of the links, with its copies | 5% | No |

No function has more than 4%. If forwarding cost only its sockets and TLS, the endpoint would need about 77% of this time, and that is the roofline of this design.

## Changes

Identical runs on the shared machine differed by 10% in CPU time, so each gain is the profile's share of the removed work.

| Change | Share before |
|---|---|
| A replica's memory sums take constant time. Their cost had grown with the unflushed batches | 1.8% of the direct port's time |
| One atomic digest for each namespace in the check of a delegated round, and one clock read for each batch | 1.1% |
| The feed reads 64 KiB with one call, and sends at most every 2 ms | Up to 2.5% of the direct port's time |
| A thread's batches share an entry round; one spare stream for each thread; link output without a copy | Not measured separately |

Together, on seed 1 at 350,000 operations/s: 6.18, 6.58 and 6.37 µs against 6.25, 6.57 and 6.47. That is within the noise. [Aligned commits](aligned-commits.md) have their own entry.

## Receiving on links between slices: no gain

A forwarded fetch waits for a loop iteration three times: on its entry node, on its owners, and on the entry node again. So each checkpoint, every 100 µs, also received on the links.
The commit "Try receiving on peer links at each checkpoint" has the code. Seed 1 at 600,000 operations/s, alternating runs on the shared machine:

| Variant | Fetch p99, ms | Write p50, ms |
|---|---|---|
| **Once per iteration** | 49, 4.1, 3.3, 2.2 | 167 |
| Links at each checkpoint | 7.7, 7.0, 2.7, 2.4 | 184 |
| Links and clients at each checkpoint | 7.2, 3.3, 3.1, 2.7 | 190 |

The guess was wrong: below saturation an iteration is short, and at saturation the queue is the delay. On a saturated machine, a control share of 10% or turns of at most 300 µs only slowed the writes.
Reading writers' sockets every 12 ms instead of 4 saved 4% of the CPU time on seed 1 and nothing on seed 0. It would also widen the uncertainty of each write's arrival time, so it was dropped.

## CPU time for each fetch at `7a9fe061`

Server CPU time for each fetch, in µs, with a review's closed loop of 64 fetches and 0.15 writes per read. The servers shared six cores. The host was overloaded in the first of three runs, in which the generator also lost its connections on 40 nodes.

| Nodes and rows | Endpoint | Valkey Cluster | Ratio | In the review, for 0.2.0 |
|---|---|---|---|---|
| 3 and 200 | 1,517, 1,175, 1,181 | 1,199, 1,160, 1,129 | 1.27, 1.01, 1.05 | 2.2-2.5 |
| 40 and 20 | 3,704, 2,924 | 781, 614 | **4.7, 4.8** | 4.0-5.6 |
| The same, with three entry nodes | 9,776, 1,791, 1,560 | | 2.3, 2.5 without the first | |

On 40 nodes the rewrite gained nothing; see [below](#forty-nodes).

The direct port lost 45% of the capacity of 0.2.0. At 270,000 operations/s it needs 11 to 16% more CPU time on seed 0, and 11 to 41% more on seed 2001.
The first guess was the wait for marked batches, but [the main cause is the replicas' CPU time](direct-port-capacity.md).

## What limits the capacity

The fetch p99 fails first, long before the CPU time is used up. On seed 2001 at 550,000 operations/s, the endpoint needed 4.8 µs for each against 3.5 on the direct port, but had a p99 of 9.7 ms against 2.8.

[A patch](../experiments/endpoint-scheduling/switches.patch) of `e4bb506c` records each step of every forwarded batch, and what each loop is running. It also has the switches of the next sections.
Seed 2001 at 400,000 operations/s, on the shared Xeon machine:

| Batches of reads, ms | Until the owner starts it | On the owner | Until the entry node takes the response | Wait for the entry round | All |
|---|---|---|---|---|---|
| Median | 0.24 | 0.02 | 0.30 | 0.00 | 0.67 |
| Mean of the slowest 1.5% | 2.0 | 0.37 | 2.41 | 0.00 | 4.79 |

So a slow fetch waits for loop iterations, and hardly for witnesses or marked batches. The guess that [those](waits-for-marked-batches.md) were the largest part was wrong for the endpoint.
A fetch needs an iteration on three occasions instead of one, and on the slowest owner. Iterations took 0.2 ms at the median, and 1.5 ms at the 99th percentile. Each of twelve slow batches that were plotted was beside a commit's end:

| Work without a poll of the sockets | ms |
|---|---|
| The owner publishes the commit; [since shortened](direct-port-capacity.md) | 1.3-2 |
| It responds to the forwarded writes | 0.7 |
| Each entry node turns those responses into replies | 1-3 |

At 85% CPU, the backlog of such a burst lasts six times as long as the burst.

**Roofline.** In a profile at saturation, the entry node's pipeline, the owner's streams and their copies have about 19%. That is mostly cache misses, and the largest is 1.3% for the table of slots.
Removing all of it would give 1.23 times the capacity, or about 1.5 times the proxy's. Twice the proxy's also needs cheaper commits and replicas, which the proxy does not have.

## Scheduling the burst: no clear gain

Cumulative variants, three runs each on 32 AMD EPYC cores that ran four benchmarks at once. Both rates turned out to be at saturation. The variants always ran in this order, so the last ones had less load beside them.

| Variant | Seed 2001 at 450,000/s: µs per operation | Fetch p99, ms | Seed 2002 at 300,000/s: µs | Fetch p99, ms |
|---|---|---|---|---|
| `e4bb506c` | 6.5, 6.2, 6.5 | 591, 45, 115 | 9.8, 9.4, 9.9 | 31, 17, 18 |
| **Rare collections of the allocator's heap** | 6.1, 6.3, 6.2 | 29, 313, 39 | 9.6, 9.3, 9.7 | 25, 5.2, 6.0 |
| **The two changes for overload, and coalescing behind forwarded writes** | 6.1, 6.0, 6.1 | 36, 28, 53 | 9.6, 9.6, 9.6 | 34, 10, 51 |
| Writes run after the iteration's forwarded reads have been sent | 6.3, 6.1, 6.2 | 451, 21, 367 | 9.9, 9.6, 9.9 | 36, 36, 53 |
| Responses to writes need a time slice, on both nodes | 6.3, 6.0, 6.6 | 610, 17, 1,718 | 9.7, 9.5, 9.7 | 32, 7.5, 16 |
| Slices of 200 µs instead of 500 | 6.2, 6.1, 6.1 | 1,045, 7.4, 44 | 9.5, 9.2, 9.6 | 4.3, 3.7, 35 |

The bold rows were kept. They save 2 to 5% of the CPU time, and these runs prove nothing about the p99. A collection stalled a loop for 1.4 ms, about three times a second on seed 0.
At 330,000/s on the Xeon machine, time slices for responses alone gave a p99 of 5.1, 9.8 and 17 ms against 13, 24 and 6.0, and a write p50 of 146-171 ms against 137-149.
The last row deserves another comparison below saturation.

Coalescing used to need a write to the entry node's own slots. On ten nodes with one entry node, at 80,000 operations/s, the change by itself gave 29.3 and 30.3 µs against 31.8 and 33.5.

## Write latency

No write waits for credit, and two traces had no refusal. Replies leave in order, so a write waits for the slowest commit of all owners that its connection writes to.
A model draws the stand-in's PUT latency, with a hedge after 65 ms, and has no CPU time:

| Write p50, ms | One owner, as on the direct port | 3 owners | 40 owners |
|---|---|---|---|
| A log of up to 1 MiB, beside its manifest | 99 | 121 | 165 |
| A larger log, before its manifest | 122 | 152 | 212 |

| Measured on the Xeon machine, one run each | Direct port | Endpoint |
|---|---|---|
| Seed 2001 at 50,000 and 270,000 operations/s | 105, 109 | 132, 127 |
| Seeds 2001, 2002 and 2004 at 270,000, with `--latency none` | 60, 61, 65 | 66, 73, 71 |

So the roofline is 22 to 30 ms above the direct port on three nodes, and the limit of 15 ms cannot be met with this store latency. Forwarding itself adds 6 to 12 ms.
Larger differences appeared only near saturation. A shorter tail of the PUTs would lower the roofline, for more requests.

## Overload

The [budget of reads](pipeline-order.md#overload) let an iteration start more than a link receives in one. So the reads of all connections queued on the links, their state left the CPU's caches,
and they were late enough for hedges, whose passes took 5 to 15% of the CPU time. With a third of that budget, a batch stayed in flight for about 8 ms. Each connection's tables were still cold, so a thread now reuses them.

`tierkv bench stress overload --nodes 2 --store-cores 1 --generator-cores 2`, alternating on the Xeon machine:

| Cumulative change | Successful reads, thousands/s | Share of the closed loop's | Recovery, s |
|---|---|---|---|
| None | 1,138, 776, 984 | 0.70, 0.53, 0.68 | 0, 1.5, 0.4 |
| 64 KiB of reads in an iteration | 1,079, 1,140 | 0.69, 0.85 | 0.8, 0.7 |
| Shared tables | 1,287, 1,032, 1,150 | 0.80, 0.95, 0.76 | 0.2, 0.8, 0.2 |

On the EPYC machine, with five generator cores, the share was 0.86, 0.91 and 1.00 before, and 1.03, 0.89 and 0.91 after, with a recovery within 0.9 s. The closed loop itself varied from 1.0 to 1.8 million reads/s.
With both nodes on one core, the share stayed at 0.57, and the recovery took 2.1 to 2.6 s; that is not explained. In the profile, what grows is receiving and copying five times the input, page faults for its buffers, and discarding it after the timeouts.

## Forty nodes

The review's closed loop with 20 rows, on six EPYC cores, with the scheduling switches on. Each node has one thread, so fewer entry nodes are also fewer entry threads.

| Clients connect to | Server CPU time for each fetch, µs | Over Valkey's 773, 717, 828 |
|---|---|---|
| All 40 nodes | 3,886, 3,330, 3,565 | **5.0, 4.6, 4.3** |
| Three of them | 1,849, 1,442, 1,796 | 2.4, 2.0, 2.2 |
| Three further nodes with `entry_only` | 1,954, 1,278, 1,739 | 2.5, 1.8, 2.1 |

Few entry threads meet the limit of 2.5, because concurrent fetches then share their messages. Whether those nodes own namespaces makes no difference here.

With 40 entry nodes, a fetch and its writes need about 48 TCP messages and 28 datagrams, against Valkey's 41 messages. At equal cost for each, that is 1.85 times; the review's roofline, with one round, is 1.3.
The rest is the cost of a message when 40 processes share a few cores. On the Xeon machine the kernel had 36%, Tokio and futures 12%, TLS 5% and the peer thread 11%, and no tierkv function had more than 1%.
Forty idle nodes took 0.7 cores there, with 5,000 datagrams and 14,000 wake-ups a second. Scheduling delays also cause hedges: on three cores, a fetch had 41 to 64 datagrams.

The datagrams were not reduced. The review's prototypes saved 5% with one set of witnesses for the cluster, and 3 to 12% without any round, which bounds votes that travel with the links' messages.
Either would change the failure domains or the protocol, and neither closes the gap.
