# Hedging fetches in the Python package

## Problem

No server can save a fetch whose entry node has died or frozen. With 40 nodes, that is a fortieth of the fetches in flight, and then one more for each pooled connection to that node.

## Options

| Option | Result |
|---|---|
| Cancel at a short timeout and retry | Closes the connection of every cold read, and discards a reply that may be about to arrive. Not built |
| A second URL for hedges | Useless behind one load balancer, which is the documented setup. Not built |
| Hedge on any second connection | Reaches the same node once in N times, and always doubles the load of a single node. Not built |
| **Read each connection's node ID in the handshake, and hedge to another node** | Chosen. One mechanism serves a load balancer and a list of URLs |
| Take each row from the faster copy | Two reads of one key could go back in time. All replies come from one attempt |

The trigger is silence, not age: Python needs over 1 ms to parse 200 replies, and a fetch that is receiving replies needs no hedge.
A node counts as stalled until its late pipeline ends, so later fetches avoid it without spending the budget.
After 12 consecutive connections to one node, the client opens none for hedges. Otherwise each cold read through a single node would cost a handshake.

## Result

`tests/clients/entry_node_failure.py`: three nodes (debug build) behind haproxy, three clients, 600 open-loop fetches of 200 rows in 6 s, a timeout of 100 ms, three runs on a shared machine.
One entry node, which owns none of the rows, fails halfway.

| Fault | `hedge_delay` | Failed fetches | Slowest fetch, ms | Client CPU time per fetch, ms |
|---|---|---|---|---|
| Freeze | 60 s (no hedges) | 1 in each run | 101-102 | 1.37-1.52 |
| Freeze | 5 ms | 0 | 15-16 | 1.38-1.59 |
| Kill | 60 s (only the repeat after an error) | 0 | 8-10 | 1.29-1.59 |
| Kill | 5 ms | 0 | 9-13 | 1.68-1.71 |

Without hedges, a freeze fails one fetch for each pooled connection to that node; this client had one. Rows that the failed node owns still wait for its successor.
