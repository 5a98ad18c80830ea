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

## On separate machines

[performance.md](../docs/performance.md#slow-and-failed-machines) has the run on 16 machines. A run meant for 40 (commit 8031acd) had only 27 nodes in two zones,
because the script left 13 processes of a deleted cluster running; `status` listed them as active in the re-created bucket. From a p99 of 45 ms, it recovered
13 s after a delay began, 9 s after a node began to stop half of the time, and 3 s after a kill. No answer was wrong. Writes got `TRYAGAIN` for 30 s after the kill,
once for each pooled connection.
