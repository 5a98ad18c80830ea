# One commit for all namespaces of a node

## Problem

Each namespace committed by itself, so 120 of them cost 2,700 PUTs/s, and the count that `init` fixed for good was a trade between cost
and room to grow. Commit timing and garbage collection were asynchronous loops over shared state, which only whole-engine tests reached.
Commit 1bfbf35 is the last with that code.

## Results

`benchmarks/cluster/commits.py` on one 8-core VM, with every process on it: nodes of one thread, the stand-in at the `s3` latency profile on
tmpfs, and open-loop uniform writes without reads. The first table has 40 nodes, `--value-size 256 --memory-limit 2GiB`, 60,000 writes/s, and
three alternating runs. No write failed. Commit PUTs are all log and manifest PUTs, hedges and the swaps of flushes included.

| | Commit PUTs/s | Table PUTs/s | Write p50, ms | p99, ms | Cores | Failover after SIGKILL, s |
|---|---|---|---|---|---|---|
| 0.1.0, 120 namespaces, 20 s | 2,648-2,680 | 8-12 | 143-148 | 316-356 | 4.6-4.7 | 0.80-0.85 |
| Streams, 480 namespaces, 60 s | 935-941 | 20-21 | 110-113 | 208-213 | 3.7-3.8 | 1.28-1.31 |

The VM was busy, so 0.1.0's latency is above its figure on separate machines. Single runs with 480 namespaces:

| Case | Result |
|---|---|
| 1 node: first start / restart after SIGTERM | 2.1 s / 1.6 s |
| 1 node: restart after SIGKILL, with 550 logs of 3,000 writes/s | 5.6 s |
| 1 node, 3,000 writes/s, before the first flush | 23 PUTs/s |
| 3 nodes, 10,000 writes/s of 1 KiB: failover | 3.0 s with 26 s unflushed; 1.65 s with `--memory-limit 1GiB`, which flushes sooner |
| 1 idle node, against 3 namespaces (another machine) | 1.4% of a core against 1.3%; 62 MB against 14 MB |

Failover is slower for two reasons. The stream's head and the seal add about four serial round trips, and each successor reads every
log since its namespace's last flush.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How does a manifest refer to a stream after the attachment? | A batch range; copies of all batches; one log entry for each | Log entries. Replay, provisional runs, `verify` and `repair` then need no second path, and a takeover uploads one batch, not megabytes |
| Who tells a sealed stream what is flushed? | Each successor swaps it; a collector reads the namespaces' manifests | The collector. It keeps no stored state, and 160 successors do not race for one object |
| How does erasure clear a shared log? | An age limit for logs of a live stream; replacing the stream | Replacing it every sixteenth of the deadline. Erasure then has one case, which every cluster exercises daily. It leaves two small objects each time |
| What does the leader do about a fenced namespace? | Withdraw it and continue; retire the stream | Retire. A busy leader would beat the successor's seal, and never hear of its flush |
| What happens to batches that a seal leaves unresolved? | Read the stream's head; copy them all | Copy. That is right whether or not the stream committed them |
| When does a namespace attach? | At its activation; with a direct commit | With a commit. An idle namespace then depends on no stream, and the first write after a failover waits for no extra swap |
| Where is a log's directory? | Before the segments; after them | After, so that its offsets do not depend on its own length. A second copy keeps the damage of a log to its own keys |

The `streams` model has 50,033 states, and catches each of 13 removed rules in 11 to 18 steps. Two rules exist only because a head
can be lost: the attachment must be in both manifests before the stream takes a batch, and so must copied batches before their replies.

## What went wrong

- The first restart after a crash took 14.3 s. Each of 480 namespaces waited on each download separately (8.7 s once they shared one read), and
  then searched every directory twice, with a cache miss at each step (5.6 s). The measuring client also became lighter in both steps, so
  these gains are upper bounds. What remains is about 40 µs for each of 125,000 tiny batches.
- A FLUSHALL behind a batch that the stream was committing woke nobody, and the namespace hung. One simulation seed in 10,000 found it.
- An upload that the store applied after every namespace had forgotten the stream stayed for good. Stream logs now have a key prefix of
  their own, which the owner of namespace 0 lists.
- The leader walked all members at every wake-up, and published 160 batches without yielding, which stalled its event loop for up to 3.5 ms.
- The rollback guard remembered manifest numbers, which stream commits do not raise. Letting the number jump would let a delayed swap
  overtake the head, so the manifest counts stream batches instead.

## Slow replays

A takeover had 20 s for all its logs, and then started again. Now a timeout halves the concurrency and keeps the finished downloads. With 129 MB
of logs behind a proxy limited to 2 MB/s, a node serves after 78 s, having downloaded 150 MB. Before, with 150 MB of logs, it had no owner after 120 s and 312 MB.

## Not built

Merging a stream's old logs into one object would shorten takeovers, and spare a slowly written namespace on a busy node its flush every 60 to 100 s.
