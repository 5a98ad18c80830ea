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
Without terms, the p99 stays near 2 ms up to 75% CPU and passes 5 ms near 90%, so capacity follows CPU time per operation.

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

## Results at `7a9fe061`, and what is not explained

Server CPU time for each fetch, in µs, with a review's closed loop of 64 fetches and 0.15 writes per read. The servers shared six cores. The host was overloaded in the first of three runs, in which the generator also lost its connections on 40 nodes.

| Nodes and rows | Endpoint | Valkey Cluster | Ratio | In the review, for 0.2.0 |
|---|---|---|---|---|
| 3 and 200 | 1,517, 1,175, 1,181 | 1,199, 1,160, 1,129 | 1.27, 1.01, 1.05 | 2.2-2.5 |
| 40 and 20 | 3,704, 2,924 | 781, 614 | **4.7, 4.8** | 4.0-5.6 |
| The same, with three entry nodes | 9,776, 1,791, 1,560 | | 2.3, 2.5 without the first | |

On 40 nodes the rewrite gained nothing. The network namespace was shared, so these runs have no message counts; an earlier one had 48 TCP messages and 28 datagrams for each fetch, against about 41 messages for Valkey.
Its profile is flat, with 36% in the kernel and cold CPU caches throughout. Only fewer entry nodes helped. Those also owned namespaces; `entry_only` nodes and fewer entry threads were not measured.
An idle node took 10.4 ms of CPU time a second in one run of 25 nodes, half of it for failure detection.

The direct port lost 45% of the capacity of 0.2.0. At 270,000 operations/s it needs 11 to 16% more CPU time on seed 0, and 11 to 41% more on seed 2001.
The first guess was the wait for marked batches, but [the main cause is the replicas' CPU time](direct-port-capacity.md).
