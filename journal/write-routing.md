# One destination for writes

## Problem

Stock cluster clients reorder writes whenever two nodes can receive the commands of one key, so a resent `SET` can undo the `DEL` behind it.
Release 0.2.0 had [rules for each library](client-retries.md): nodes reported redirected writes to the owner, which refused those that might be out of order.
Seven bugs still gave wrong answers, and four failed correct writes. For one split pipeline, the owner [cannot tell](bugs/equal-direct-write-passes-as-resend.md) a resend from a new write at all.
`SCAN` and `DBSIZE` had [the same cause](keyspace-commands.md): a node cannot see which slot map a client has.

## Options

The alternative is to forward, and to show cluster clients one shard. A prototype tried five addresses for that shard, with nine clients, haproxy and three or four nodes. Each ran once, and the first three times.

| Address in the map | Order | When the entry node dies |
|---|---|---|
| **A load balancer** | Kept, apart from four library defects that also occur on one Valkey | All clients fetch again within 3 s |
| One DNS name for several nodes | Kept | ioredis waits for that node's return |
| The node that was asked | No violation, but the address changes | redis-py waits for its return; node-redis takes 6 s |
| One node, with the others as replicas (the first guess) | GLIDE restored over 1,800 deleted keys | redis-py 7 asyncio does not fail over |
| An empty or null host | ioredis, node-redis and go-redis cannot connect | |

The prototype first served the shard on the existing cluster port. In a rolling upgrade with a shortened drain, GLIDE kept its old map, restored 381 deleted keys and reported three times the `DBSIZE`, without an error.

## Decision

- The shard port is new, is never gossiped, and names a load balancer. A node refuses to start if its address is a direct address in any registration.
- The direct port keeps the cheapest reads, and refuses writes before it routes them. The code is `ERR`, because libraries resend after `MOVED`, `TRYAGAIN` or `READONLY`.
- The order checks, the slot-map history, `replica_listen` and the wait of 100 s for GLIDE are deleted. Their four peer requests get a constant reply, so that a node of 0.2.0 does not wait.
- Ordered redirects stay for the tools. Two library rules stay, because they keep direct reads available: `SMIGRATED` for node-redis, and `cluster_state:ok` for ioredis.

## Gain and cost

These are the prototype's figures, from a busy machine.

| Fault | Longest gap between fetches, 0.2.0 | One shard |
|---|---|---|
| Another node joins or restarts | 0.1-0.8 s | 0.1-0.6 s |
| Another node is killed | 1.0-3.9 s | 1.1-1.2 s |
| Another node pauses for 7 s | 5.1-7.3 s | 0.9-1.1 s |
| The entry node restarts | 0.2-1.1 s | 0.2-0.5 s, but GLIDE, ioredis and node-redis fail their calls in flight |
| The entry node is killed | 1.3-4.0 s | 1.1-1.2 s, likewise |
| The entry node pauses | 5.1-7.3 s | 5.1-7.3 s |

| Load on three nodes, with 3,000 writes/s | Cores, direct | Forwarded | haproxy |
|---|---|---|---|
| 20,000 reads/s, 20 rows | 1.04-1.14 | 1.28-1.35 | 0.25 |
| 60,000 reads/s, 200 rows | 0.95-1.03 | 1.50-1.52 | 0.24 |

The latency comparison failed: noise gave p99s of 19 to 163 ms in both builds. [The endpoint's entry](endpoint.md) has figures for the same path.

One run of the finished code, with nine clients behind haproxy through eight faults, gave similar gaps, complete scans and exact counts.
Of 476,000 deleted keys, 14 returned, all with ioredis around a fault of its entry node. It reorders the same calls on one Valkey, and with `retryDelayOnFailover: 0` none returned.
