# Entry connections after a rolling restart

The closes that this entry chose [were removed](bugs/rebalancing-closes-busy-connections.md) after 0.3.0.

## Problem

A load balancer moves no established connection. After a rolling restart of 0.2.0 behind haproxy, 30 long-lived connections were spread 19, 11 and 0, so one node forwarded 1.9 times its share.

## Options

A close is not free: a client that sends at that moment gets a connection error, although its command has not run.

| Option | Result |
|---|---|
| A maximum age for connections | Rejected: errors in a healthy cluster, for ever |
| Close connections whenever a node is above the mean | Rejected: clients without a load balancer would return to the same node and be closed again |
| The same behind a switch | Rejected: the default would stay wrong |
| Close only the connections that a planned stop may have displaced | Chosen |

## Design

A node notes which connections arrive between a peer's planned stop and 10 s after its return. For the next minute, it closes a quarter of its excess over 1.1 times its zone's mean each second, from those connections only.
So each is closed at most once for a restart, which has usually closed its predecessor too. A connection closes only between pipelines, and never with a watch or transaction.

A crash or a new node causes no closes. Those are not maintenance windows for clients, and a pool often grows during a failover.

## Idle connections of a lost machine

A machine that loses power closes no connection. haproxy's health check sent it no new ones, but kept the established ones, so the next call on each waited for the client's timeout.
`tests/clients/haproxy_faults.py` drops all packets of one node of three, while 45 clients are idle.

| haproxy towards the nodes | Calls that timed out | Verdict |
|---|---|---|
| No keepalives | 15 | |
| Keepalives of 3 s | 0 | Chosen |
| `on-marked-down shutdown-sessions` | Not run | `/readyz` also fails in a drain, so it would cut pipelines that the node is about to finish |

A wrong guess: a partition between haproxy and a node was expected to restore deleted keys, and to need `tcp-ut` on that side too. It restored 0 of 90 without it, because the node resets a connection that has been silent for 3 s.
