# Exactly-once writes in clients

Release 0.3.0 replaced the order checks, the slot-map history and the replica port by [one destination for writes](write-routing.md).

## Problem

redis-py, ioredis and the `redis` crate resend a write when the connection resets. With a proxy that drops one reply,
stock redis-py turns one `INCRBY key 5` into 10 (`test_python_package.py` keeps this as the control). The server cannot
tell the resend from a new command, so the client must add a request ID.

## The Python package

| Option | Result |
|---|---|
| Subclass `RedisCluster` and wrap every write in `execute_command` | Rejected without building. It would also capture pipelines and `GETDEL`, which `ONCE` refuses, and redis-py's reply callbacks are keyed by the outer command name |
| A small class beside `RedisCluster`, with explicit write methods | Chosen. It uses redis-py's routing, and its own resends are harmless because they carry the same ID |

Decisions that are not obvious:

- After `retry_timeout` the error is always `IndeterminateError`, even if the last reply was `OOM`. redis-py resends
  unseen, so the wrapper cannot know that no earlier attempt applied.
- A batch refuses a repeated key. If `SET` is refused and the `DEL` behind it succeeds, retrying the `SET` restores the key,
  and request IDs do not help because the `SET` never ran.
- A batch derives its commands' IDs from one UUID, changing only the low 62 bits. The caller keeps one ID, and each
  derived ID is still a UUIDv7 whose record expires. A suffix such as `-3` would make every record permanent.
- Transactions go through the node's plain pipeline, because redis-py's transaction errors quote keys and values.

## Rolling restarts

The first run of the test, with default settings, was clean for redis-py 7 and 8, ioredis and the async crate. Repeating it
showed that one clean run means little: 2 of the next 4 runs reordered a `SET` and its `DEL`. In every packet capture the
node's replies were right for the order in which it received the commands.

| Client | Symptom | Cause, and the evidence |
|---|---|---|
| GLIDE | A pipeline returned `MOVED` | The first guess, two nodes redirecting to each other, was wrong. GLIDE's debug log showed its reconnection backoff still running when the restarted node took its namespaces back. A 20 ms backoff removed the error |
| GLIDE, ioredis | A deleted key came back, with no error | The stopping node closed its connections about 0.1 s after the handover. With a stale slot map and no connection, both clients send each command to a random node. Six clients reproduced it in 4 of 4 runs |
| GLIDE | The same after `shutdown_delay` was added, with a new slot for each pipeline | The first guess was that the delay was a complete fix, and with nine fixed slots it looked like one. GLIDE updates only the slot in a `MOVED`, and had not reloaded the map when the node stopped 3 s later |
| ioredis | The same when a node rejoined | The old owner answered `MOVED` while the new owner's `CLUSTER SLOTS` did not list itself yet, so ioredis dropped its new connection. The old owner now waits until its successor serves; 12 clients then ran 100 s of restarts cleanly |
| node-redis, concurrent calls | On a healthy cluster, `GET` after `DEL` returned the value | It looked like a server bug. `strace` showed the client writing every `DEL` last: `DEL` takes a multi-shard path with more `await`s |
| node-redis, concurrent calls | Once, during a restart, `DEL` ran before the `SET` ahead of it | Not traced. The client resends each command by itself after `MOVED`, so the server cannot keep their order |
| node-redis, `execAsPipeline` | Returned `MOVED` | Its source reloads the slots and rethrows. `exec` follows the redirect |
| node-redis, single commands | A 5 s timeout | It reloads the slots on `MOVED`, and the node had exited before the client sent it anything. `shutdown_delay` fixes this for a busy client |
| `redis` crate, sync | Pipelines returned `MOVED`; after SIGKILL, `Connection refused` for 60 s | In its source, error replies in a pipeline count as values, and an I/O error only reconnects to the same address |

A server cannot restore an order that the client has lost. The first conclusion was to recommend `MULTI` for GLIDE, ioredis and
node-redis, and to test only that form. That gave up too early: the server can keep a client from losing the order.

## Keeping plain pipelines in order

GLIDE's source explains its row. A pipeline's `MOVED` updates one slot and starts no reload. Reloads come from a check every 60 s,
and are limited to one in 15 to 30 s. For a slot whose node has no connection, `get_connection` picks a random node for each command.
The commands that happen to reach the new owner run first.

Each client below sent `GET`, `HINCRBY`, `SET`, `DEL` in a plain pipeline, in a new slot each time, while three nodes restarted in turn.

| The stopping node answers `MOVED` for | GLIDE, default backoff | ioredis | node-redis `execAsPipeline` |
|---|---|---|---|
| 5 s | 3 of 3 clients got a wrong reply, within 92 pipelines | 0 of 3 in 1,519 pipelines | 3 of 3 returned `MOVED` |
| 75 s | 0 of 3 in 7,548 pipelines | 0 of 3 in 7,484 | Not run |

With 75 s, GLIDE closed its connections to the stopping node after 59, 34 and 9 s, each time at its periodic check. ioredis closed
them within 3 s. It sends a whole pipeline to one node, so the fixes in the table above had already been enough for it.

| Option | Result |
|---|---|
| A `shutdown_delay` of 100 s | Works, and makes a rolling restart of 40 nodes take over an hour for everybody |
| Wait until every client has disconnected | redis-py and the `redis` crate keep idle connections, so it is the same in practice |
| **Wait while a GLIDE connection remains, for up to 100 s** | Chosen. The disconnection proves the reload, and other users pay nothing |
| Forward commands to the owner | Not built. The commands of one pipeline arrive at different nodes in an unknown order |

An idle node-redis client never saw a `MOVED`, and its first command for the stopped node timed out after 5 s. It asks for maintenance
notifications, so a node now sends `SMIGRATED` just before it closes an idle connection. Sending it at the handover was not tried:
a busy client has reloaded by then, and the message could race with its commands. Only forwarding could hide a move from
`execAsPipeline` and the synchronous crate. They report an error and reorder nothing, so it was not built.

A crash leaves no time for any of this. With each of three nodes killed for 5 s in turn, GLIDE reordered 124 of 776 pipelines of `SET` and
`DEL`, ioredis 4 of 860, and redis-py 0 of 770. The owner gets an ordinary `DEL` and then an ordinary `SET`, so it cannot tell. The other
nodes could answer `UNAVAILABLE` instead of `MOVED`, but a client that gets no `MOVED` does not find the new owner for a minute.

## Order after a crash

The conclusion above, that a crash leaves the server no means, was wrong again. 16 loops of each client sent `SET`, `DEL` on new keys while each of
three nodes was killed for 5 s. Cells are keys that survived / pipelines without an error, over three runs on a loaded machine.

| Server | ioredis 6.2.0 | GLIDE 2.6.2 (Node.js) | Failed pipelines: ioredis, GLIDE |
|---|---|---|---|
| 0.1.0 | 25 / 8,707 | 251 / 8,640 | 0.07%, 1.5% |
| Valkey 9.1 with replicas | 5 / 18,112 | 2 / 20,223 | 0.3%, 3.7% |
| Checked redirects, no `TRYAGAIN`, reported writes (debug build) | 0 / 7,920 | 0 / 7,398 | 0, 6.1% |
| The same, with A1 answering `UNAVAILABLE` | 0 / 6,088 | 0 / 6,170 | 2.7%, 9.1% |
| **The same, with A1 answering ioredis `MOVED`** | 0 / 6,713 | 0 / 6,393 | 0, 9.0% |

The three changes of the third row were not measured separately. The first two address ioredis, and the third GLIDE.

ioredis resends each command to a random node after a refused connection or `TRYAGAIN`. So a node pings the target before it redirects, and holds
the request meanwhile. A first draft would have left the clients of a cut-off node without any `MOVED`; such a node still redirects when the store
shows a new owner.

GLIDE splits the pipeline before any reply, and resends the redirected parts in the order of a hash map.

| Option | Result |
|---|---|
| Hold, or forward (emulated in a relay) | 238 / 7,238 and 121 / 4,360 |
| List standbys as replicas under alias ports (relay) | 16 / 8,090, and a port for each pair of nodes |
| Refuse every misdirected write | Safe, but only `MOVED` corrects the map, so a pipelining client fails for a minute. Not built |
| Refuse at the redirecting node only on a conflict | The retry of `HSET`, `EXPIRE` is split and conflicts again. Not built |
| **Redirect, tell the owner, and let it refuse the resent write on a conflict** | Chosen. Other writes succeed, and so does the retry. Another client's write to the key within 5 s also counts as a conflict |

A1 had a cost for redis-py too. It resends refused commands one at a time, so a Feast materialization after a failover, with 22,192 refused writes, had not
finished after five minutes. Feast reads before it writes, so a node now closes such a connection after those reads, and the pool replaces it silently.
A pipeline of only writes is still resent serially, as after `MOVED`.

## WATCH and notifications

ioredis and GLIDE follow a transaction's redirect without its `WATCH`. `EXEC` now returns nil instead. Both clients restored a deleted key after a
failback and after a drain, and now neither does. After a kill both still do, as they do in a Valkey failover: no surviving node has seen the `WATCH`.

go-redis 9.16 to 9.21 asks for notifications and then returns `SMIGRATED` as a pipeline's reply. Only node-redis, which needs it, gets it now.
The test sends go-redis's handshake; the library itself was not run against the fix.

## Not tested

No Java client: Maven Central was unreachable from the build machine, and neither Debian nor conda-forge packages Jedis or
Lettuce. Adding one takes a driver for the protocol in `tests/clients/driver.py` and one line in that file.
