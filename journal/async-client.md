# The asyncio client, and WAIT

## The problem

A scoring service written for Valkey was pointed at 0.1.0: three nodes, the stand-in at S3's latency, redis-py 8.2.1, all on two shared cores.

| Ordinary code | Valkey | tierkv |
|---|---|---|
| 50 `INCR` calls with a socket timeout of 100 ms: the counter | 50 | 105 and 107, without an exception |
| One awaited `HSET` for each event | 4,685/s | 10/s |
| Writes after scoring, 200 payments/s, 16 connections a node: fetches that the pool refused | 0% | 65% and 68% |
| Read a counter, then write; limit 5, 200 attempts/s: approved | 5 | 32 and 39 |
| A pipeline of 20 rows and then a version key: rounds of 40 with old rows under the new version | 0 | 23 and 25 |

None breaks a promise, and no server change removes them without a faster store or weaker durability. A `commit_interval` of 10 ms gave 14 writes/s.

## Decisions

The rejected options were argued, not built.

| Question | Choice | Rejected |
|---|---|---|
| Port | The non-cluster endpoint: one pipeline, and no slot map | redis-py's cluster pipeline, which resends unseen and discards the replies that did arrive |
| Two writes of one key | Separate batches, unless they commute | One pipeline: a node can refuse the `SET` and apply the `DEL`, and the retry then restores the key. Always separate: a hot counter gets 10 increments/s |
| A missed deadline | The pipeline is read to its end in the background, and `CLIENT READTIMEOUT` releases the cached rows | Cancelling, which costs a connection for each late fetch, when the node is already slow |
| `WAIT` | Waits for the earlier replies, and returns 0 after `INDETERMINATE` | Always the requested count, which would call an uncertain write durable |

The first version failed only the *queued* writes behind an indeterminate one. A `DEL` submitted later would then run, and a replay of the stream would
apply the `SET` and skip the `DEL` as a duplicate. So `submit` now raises until `flush` has reported the error.

## Measurements

docs/guide/from-redis.md has the method and the current figures. With a saturated writer, the first version had a payment p99 of 33-37 ms, and 2 to 4
of 2,000 payments lacked a row. The guess was that parsing thousands of buffered replies never yields. Yielding every 64 items left no payment incomplete, but the p99
was still 21-34 ms, so that was at most part of the cause. The rest was not profiled.
