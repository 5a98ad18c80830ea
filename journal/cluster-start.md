# The start and idle cost of a large cluster

## Problem

In 0.2.0, a node sent 620 datagrams while 25 nodes started, 1,420 with 100, and 3,530 with 200. It then sent 12.6 LISTs a second, and used 23 ms of CPU time a second while idle, in 430-520 wake-ups.

## The start

| Step | Datagrams per node, 100 nodes |
|---|---|
| No broadcasts, only comparisons of digests (prototype) | 200 nodes still timed out, and 25 took twice as long |
| Relay starts and first ownerships in batches (P1), and compute fewer layouts during joins | 1,380 on three busy cores: no visible gain. 717 in simulation |
| Also one request to each peer for the manifest numbers of all namespaces, and no ping bursts during joins | 415-551 on six idle cores. 413 in simulation |

The broadcasts were the obvious suspect, but a count by message type showed 400 of the 717 to be the rollback guard's: each namespace asked 64 peers.
Skipping that for a namespace without an owner was rejected, because a bucket can be restored to that state.

Three runs gave 238, 240 and 314 datagrams with 25 nodes, and 468, 551 and 415 with 100: ratios of 1.97, 2.30 and 1.32, against a target of 1.5.
Heartbeats are 90 datagrams a second, and the larger start takes 3.7-4.5 s instead of 2.3-2.6, because 100 nodes need 14-16 s of CPU time on six cores. That accounts for most of the difference.

`d304b9e3`, on 16 cores of a machine whose other 16 were busy, had ratios of 2.06, 6.35 and 1.84. The second run's larger start took 12.4 s and 393 takeovers for 300 namespaces; that was not traced. An idle node used 12 to 15 ms of CPU time a second.

A node with a shard port still reads every registration at its start, and each node still visits all namespaces once a second.

## Listings

A node pauses for 10 s between periodic orphan scans, which gives 1.7 LISTs a second however many takeovers occur. Delaying only the first scan (prototype) leaves those after abandoned uploads unbounded.
The stand-ins' router now sends the listing of one directory to one stand-in; it used to multiply each by 22 in the run of 1,000 nodes.

## Idle CPU time

A worker received every heartbeat and passed it to the peer thread, which also polled the socket 100 times a second. Now a worker waits for that socket only above 500 datagrams a second.
Heartbeats to all peers start together, and a thread without sockets does not poll its ring. These were measured only together: 210-240 wake-ups, and 8-12 ms a second where 24 was measured before; 13-14 ms on another machine. The target is 10.
What remains is 90 datagrams a second, and timers, of which the poll monitor's has 40 ticks.

## Entry nodes

Three entry nodes instead of 40 cut the CPU time of a fetch by 20-48% in 0.2.0. `entry_only` keeps such nodes out of the join order, so adding one moves no namespace.
It is a flag of the member and no state, so readiness and draining work as on other nodes.
