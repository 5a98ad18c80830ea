# SCAN, DBSIZE and FLUSHALL with a stale slot map

Release 0.3.0 replaced the order checks, the slot-map history and the replica port by [one destination for writes](write-routing.md).

## Problem

A client sends these commands to each node of its slot map, and in 0.1.0 each node covered what it owned at that moment. Every restart
moves namespaces twice, and removes a node from the map in between. With no error, `FLUSHALL` left 1,005 of 3,000 keys, a scan across a
failback missed 991, and a scan in a partition of two nodes returned about half. Feast's removal of a view left a third of its rows.

## SCAN

The server never learns which nodes the client will visit.

| Option | Result |
|---|---|
| Every node lists every key | Complete, at 40 times the work on 40 nodes. Not built |
| One fixed node lists every key | The stale map can lack exactly that node. Not built |
| A node lists all that it has ever owned | The first node of a cluster would list everything forever. Not built |
| The same, for some minutes after a move | An idle client stays stale for longer, and new clients get duplicates. Not built |
| Fail on a connection that is older than a move | Failing once lets a blind retry miss keys. Failing always never ends for a client that has reloaded through another node. Kept for `DBSIZE`, where duplicates are not allowed |
| **Cover what the client may miss** | Chosen. Redis allows duplicates in a scan |

A node lists a namespace if any of these holds. A planted bug for each of the last two loses keys by itself.

1. It owns it, or is its placement target. This needs no history, so it survives a restart.
2. It had it while a scan was running. Nodes tell each other of scans, because a client that visits them in turn has not reached this one yet.
3. Its node entered the map after the connection opened. The first design asked only whether the node was absent at that moment. That is
   wrong: a client can reload its map through another node while one is down, and keep this connection. In 2 of 20,000 simulation seeds
   a client loaded its map from a node with an outdated view and then opened new connections. So a connection that opens within 5 s of a node's return,
   or of this node's restart, counts as older than that.

Another node's namespace is read from the store, from a new head for each page. Forwarding to the owner needs an encrypted link for the keys,
which does not exist yet. redis-py restarts the whole call after `CLUSTERDOWN`, so it gets that instead, and no duplicates.

Idle clients, connected to 3 nodes before the cluster grew to 9, then scanned 3,000 keys. One run each; cells are distinct keys (listed keys).

| Client | 0.1.0 | Rules 1-3 | With the two corrections below |
|---|---|---|---|
| redis-py 7.4.1 | 1,003 | 3,000 | 3,000 (5,008; it shared a host with the next row) |
| redis-py 8.2.1 | 1,003 | **1,011** | 3,000 |
| ioredis 6.2.0 | 1,003 | 3,000 | 3,000 |
| node-redis 4.7.1 | 997 | 3,000 | 3,000 (7,016) |
| GLIDE 2.6.2 | 3,000 | 3,000 (8,967) | 3,000 |

The guess that every client keeps a connection from its start was wrong: redis-py 8 closes all of them until its first command. The node
that answered its `COMMAND` now remembers its host for an hour. GLIDE needed no help, because it reloads the map after each node. It does need
`cluster_my_epoch` to change when a node gains slots, and that was a constant.

node-redis 4 lists a node once for each of its slot ranges, so a loop over its `masters` must remove duplicates.

## Maps that no history contains

One simulation seed in 200,000 still missed keys. A starting node that no peer had answered gave all slots to itself, as it must on a copy of the
bucket. Its history did not show that map, so it later listed nothing. The rules above all infer the client's map from the scanning node's own view.
A directed test showed a second case of that kind: a client loaded its map just before a node's first join, and connected just after it.

| Option | Result |
|---|---|
| Record that one map in the history | Fixes the seed, but not a map from another node |
| Distrust new connections for 5 s after every join | Duplicates and `DBSIZE` errors after each start of a cluster, although no client has a map yet |
| Broadcast each incomplete map | Its sender does not know that it is incomplete |
| **Ask each node what it has sent** | Chosen. A node keeps one time for each owner. The first page costs one more round of datagrams |

If some map since the connection opened, less 5 s, lacked an owner, the node also covers the owner that entered last, or else all namespaces.

## Cursors

A 64-bit position does not fit a double, and node-redis 4 returned 14 of 20 keys. A table of cursors on the server would need a bound and an
expiry. Instead a page ends where the low 26 bits of the position are zero, which leaves 16 million boundaries in each slot. The 15 spare bits
carry what rules 2 and 3 decided on the first page, because a connection pool can send the next page on a new connection.

## FLUSHALL

It is idempotent within the client's call, so each node clears everything, through the owners. A plain request in a datagram is unsafe: a
duplicate or a late copy clears writes that followed the reply. The owner therefore issues a token that starts one clear within 1 s, and the
sender waits 3 s. The simulation loses a write when either half is removed.
