# A second port for reads

Release 0.3.0 replaced the order checks, the slot-map history and the replica port by [one destination for writes](write-routing.md).

## Problem

RESP replies keep their order, and a write's reply waits about 100 ms for its commit. ioredis, node-redis and GLIDE send all calls
of a client object over one connection to each node. In a trial with 50 payments a second, each a fetch and an `INCR`, one ioredis client had a
fetch p99 of 196 ms, and two clients 5 ms.

## Options

| Option | Verdict |
|---|---|
| Reply out of order | No version of RESP tags replies |
| Acknowledge a write before its commit | Loses acknowledged writes |
| List a node again under another spelling of its address | Needs IPv6 or DNS, and fails certificate checks. Not built |
| List the non-cluster endpoint as the replica | Clients also ask replicas for `CLUSTER SLOTS`, which that port must refuse. Not built |
| **A further listener, listed as the node's replica** | Built. It runs the cluster port's handlers, so its reads are confirmed in the same way |

Nothing helps a client with default settings, or one on the endpoint, which cannot name a second address.

`replica_listen` is off by default. A client needs a setting to gain from it, while GLIDE connects to every listed address in any case,
and a firewall that follows the 0.1.0 manual blocks the new port.

The port answers a write with `UNAVAILABLE`. A Valkey replica says `MOVED`, but then a client that sends one pipeline to random
addresses, as GLIDE does after a crash, would resend a `SET` behind its `DEL`.

## Results

`tests/clients/shared_client.py`: three nodes with `replica_listen` on four cores of a busy machine, the stand-in at S3's latency, and 300 fetches of
50 rows, each 20 ms after an unawaited `INCR`. One run; cells are fetch p50 / p99 in ms.

| Client | Endpoint: one client | Two | Cluster port: one client | Two | One that reads from replicas |
|---|---|---|---|---|---|
| ioredis | 35 / 131 | 2.4 / 3.6 | 35 / 127 | 2.9 / 6.3 | 2.8 / 7.5 |
| GLIDE | 34 / 137 | 2.6 / 3.8 | 34 / 137 | 2.5 / 7.1 | 2.2 / 4.7 |
| node-redis | 37 / 138 | 1.8 / 2.5 | 34 / 129 | 2.1 / 6.1 | 36 / 132 |
| redis-py 8 | 2.3 / 5.0 | | 3.0 / 5.4 | | |
| go-redis | 1.8 / 4.7 | | 1.6 / 5.9 | | |

node-redis gains nothing: `useReplicas` alternates between a primary and its replicas, so nearly every fetch still has a row behind the write.
