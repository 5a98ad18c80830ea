# Bounding the ejections of nodes that answer heartbeats

## Problem

A node gave up its namespaces after about 0.8 s without a reply from the store, if its witnesses got theirs. Nothing limited how many did so, and each move loads the store further.
With five routers paused in turn for 1.5 s, 50 nodes of 0.2.0 had 60 ejections and 214 takeovers in 20 s.

## Options

| Option | Result |
|---|---|
| Always wait 2 s (prototype) | No takeover in that run. But every real loss fails over 2 s later, and stalls of 3 s have the same effect as before |
| At most a tenth of the nodes, as for slow nodes | Not built: a zone that loses the store would keep most of its namespaces, and nodes could still take turns |
| 3 s after any recent ejection | Covers stalls of 1.5 s, but no longer ones |
| The same, doubled by each group of returns up to 24 s | On 15 simulated nodes with rotating stalls of 1.5 s or 5 s, takeovers end within the first rotation; without the rule they continue. Six of 18 nodes that lose the store fail over in 4.1 s |

## Choice

The last (P2). A return is the evidence that an ejection was useless, so the required stall grows until it exceeds the stalls that occur. The first loss in two minutes still fails over within 2 s.
Each node derives the wait from its view, so there is no message and no coordinator. Nodes that decide within one network delay of each other can all be first.

The cost: one node whose store access keeps failing and returning delays the failover of a real loss elsewhere by up to 24 s. Cached reads continue meanwhile, and a dead node is not affected.
