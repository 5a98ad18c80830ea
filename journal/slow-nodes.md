# Slow nodes

## Problem

0.1.0 replaced a dead node in a second, and never a slow one. On 40 machines, one with 40 ms of delay put the fetch p99 at 100 ms,
one with 5% loss at 228 ms, and one with a slow disk above 5 s, for as long as the fault lasted.

## Options

| Option | Result |
|---|---|
| Shorter heartbeat timeouts | Not built. A failure is refuted by the next message, so a slow node would flap; 0.1.0 had 61 declarations in 40 s with 500 ms stops |
| Compare request latency between nodes | Not built. A hot key or a large client makes one node slow, and would follow its namespace to each successor |
| Witnesses judge the node | Not built. Their verdicts need a quorum and a new gossip state, and each sees a third of the samples |
| **The node judges itself, against its neighbors** | Chosen. A slow node still runs, and can hand over in order. It reuses the states that a wrong clock and a lost store set |

A node attributes a symptom to itself by taking the *best* neighbor's round trip, and by leaving out the neighbor with the most losses. Its
neighbors report their own symptoms in each pong, so general slowness raises the limit. The node compares a low statistic of its own (four
of five seconds) with their means, so that noise favors staying.

5% loss is 1.5 of the 30 heartbeats that a node sends each second, too few to judge. A lost or late ping therefore raises the rate from 10
to 100 a second for 2 s.

## What went wrong

A process that was stopped for 20 ms of every 41 was not ejected within 20 s in the simulated test. Ten timer ticks a second were too few
to sample the stops. A late tick now raises the rate too.

In simulated time, with 3 and 6 nodes, a delayed node owns and witnesses nothing after 4.9-5.0 s, and a lossy one after 7.9-8.8 s.

## On 40 machines

On 16 machines the first version recovered in 8-11 s. On 40 busy 2-core machines it made 12 false ejections in five minutes, and each move made further ones likely.

| Finding | Change | Effect |
|---|---|---|
| A tick that was 8 ms late counted its whole period of 100 ms, so a busy machine had 0.20-0.25, and one that was stopped half of the time 0.33 | Count only the lateness; threshold 0.33 | No false ejection in the same schedule |
| Detection took 4-5 s, and 9 s for loss | Six intervals of 0.5 s. A retransmitted heartbeat starts the frequent pings, and losses are pooled over the window | In simulated time, delay 2.9-3.5 s instead of 5, and loss 3.8-4.3 s instead of 8-9, with the next change |
| Twelve namespaces left two at a time, in 6-10 s | A slow node gives up all at once | 2-3 s |
| Each successor first warmed for up to 2 s | 0.3 s if the owner is slow | Not measured by itself |
| With 25 nodes on each machine, all lacked CPU time. Starved disk threads reported 10 s, and each ejection made 1,000 nodes plan again | No ejection, and no frequent pings, while most neighbors stall | See [fleet.md](fleet.md) |

Frequent pings first lasted 2 s. A simulation test then no longer found its planted bug, probably because the extra datagrams pushed a delayed
one out of the replay window. They now last 0.75 s after the last loss.

## A node that only clients cannot reach

| Evidence | Result |
|---|---|
| Connections time out | Not enough: after a return, or with a wrong firewall rule from the start, there are none to time out |
| A low command rate, against the neighbors' | Not built. Two hot keys on three nodes look the same |
| **Lost connections, and no request for any namespace, while most of the neighbors' namespaces get some** | Chosen. Hashing makes that unlikely by chance; the threshold is 0.1%, which needs three namespaces |

Requiring no connection at all delayed the ejection by 5 s, for the last few of 327, and a local exporter would have prevented it. A quarter may now remain.

## Thresholds

A node compares itself with up to four neighbors. It hands over its namespaces and stops being a witness if,
for 2.5 of 3 seconds, it exceeds three times their median and one of these thresholds:

- a round trip of 10 ms, or 1.8% of pings lost;
- the process stopped or throttled for a third of the time;
- a cache disk latency of 10 ms;
- an upload stalled for 10 s while others succeed (60 s or more if the neighbors' requests time out too).

It does the same if most of its connections and all its requests vanish, or if most of up to five peers cannot forward to it. Client load and store latency do not count, because they would follow the namespaces.

At most a tenth of the nodes are ejected, and none while most of its neighbors lack CPU time. A node returns after 15 normal seconds, and that time quadruples with each repeat.
