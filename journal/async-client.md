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
apply the `SET` and skip the `DEL` as a duplicate. So `submit` now raises until `flush` has reported the error. [A writer for each consumer](stream-writer.md) later replaced that rule.

## Measurements

`examples/scoring-service` on 0.2.0:

| Server and client | `--event-rate` | Events/s | Payment p50, ms | p99, ms |
|---|---|---|---|---|
| Valkey, plain | 2000 | 2,000 | 1.0-1.1 | 2.1-2.3 |
| tierkv, plain | 2000 | **13-14** | 2.5-2.7 | 3.7-4.0 |
| tierkv, `AsyncClient` | 2000 | 1,940-1,960 | 2.3-2.7 | 5.9-8.0 |
| Valkey, plain | 100000 | 3,800-4,400 | 0.8-1.0 | 1.3-2.4 |
| tierkv, `AsyncClient` | 100000 | 8,800-9,300 | 2.2-2.6 | 21-34 |

Three alternating runs of 10 s on an idle 8-core AMD EPYC VM, with 2,000 rows in RAM: three nodes on the stand-in at S3's latency, against one Valkey 9.1 without persistence.

With a saturated writer, the first version had a payment p99 of 33-37 ms, and 2 to 4
of 2,000 payments lacked a row. The guess was that parsing thousands of buffered replies never yields. Yielding every 64 items left no payment incomplete, but the p99
was still 21-34 ms, so that was at most part of the cause. The rest was not profiled.
