# Stores that hang, lag or throttle, and failover with many namespaces

## Slow stores

Real processes, one node, the stand-in at the `s3` latency profile, on a busy machine:

| Fault | Before | After | Change |
|---|---|---|---|
| Requests sent during 200 ms get no reply; 6 trials | Writes stall 5.2-5.3 s | 0.28-0.45 s | A swap repeats its hedge, doubling the delay |
| All pooled connections go silent; 4 cold readers and a writer, one run | 88 errors, for 11 s | None | The pool is replaced after 150 ms without any reply, at most once a second |

These have only tests in simulated time:

- **Constant latency.** 250 ms of added latency failed nearly all cold reads. A window reduction that does not lower the latency is now
  undone, and that latency becomes the base. Of 750 reads none fails at 250 ms (506 before), and under 50 at 500 ms (689).
  The base is at most 750 ms, so that a queue that other nodes fill cannot raise it without bound. Latency that varies widely still counts as congestion.
- **Sporadic 503s.** 1% of them stopped hedging and created a rate limit. Up to 2% are now only retried. The first version also ignored
  that share under a real cap, and a paced replay then needed 2,132 retries, above its test's bound of 1,920. Under a cap all of them count again.
- **Throttled commits** double the commit interval, up to 800 ms. Rebalancing waits for up to 5 minutes while the target is throttled.
  Throttling that only the owner sees postpones nothing.

## Failover with 480 namespaces on 3 nodes: still above 2 s

The workload of `benchmarks/cluster/commits.py` on one 8-core VM: nodes of one thread, 10,000 writes/s of 1 KiB. Other clusters shared
the VM in the runs of 60 s and in some of the others.

| Unflushed writes | Variant | Failover, s | Growth of a successor's resident memory, MiB |
|---|---|---|---|
| 26 s | Before | 2.1, 2.5, 3.0 | 380-433 |
| 26 s | Segments are slices of the stream log, not copies (kept) | 2.5, 2.6, 2.8 | 334-351 |
| 26 s | Also no early hedges of large logs (dropped: the GET count did not fall) | 1.9, 2.5, 2.6, 2.7 | 269-376 |
| 60 s | Before | 7.1 | |
| 60 s | Before, at 4,500 writes/s | 5.1 | |
| At most 64 MiB | Before, with `--memtable-size 8MiB`: 185 PUTs/s instead of 69 | 3.7 | |

Detection takes 0.47 s, and a claim tens of milliseconds. The rest grows with the stream, because each successor downloads and decodes
all of it. In one profile the successor's thread was about 75% busy, and 55% of the samples were the kernel clearing new pages.
More frequent flushes cost much and did not reach 2 s. Not built: standbys that follow the stream before the failure.

## A store that accepts connections slowly

Three nodes with 480 namespaces stalled behind one saturated Python relay, and not behind one relay each. That looked like a fault of the harness, and then like
the requests of a 40 s erasure deadline. But with the default deadline too, every write after the first batch failed for the whole minute. The relay's
accept queues were full of abandoned connections. A request on a new connection waited over 150 ms, so each second the node replaced its pool, and with it every
connection that worked.

The pool is now replaced only if the silent request took an idle connection, and another is idle. In two runs, 65% to 100% of each batch then succeeded, and the run with the default deadline recovered fully.
The others still wait in the accept queue, because a node opens up to 512 connections at once. A limit on new connections [came later](bugs/slow-accepts-stop-writes.md).

Behind a relay that delays only its accepts, the same cluster got 2,000 writes about every second for 90 s:

| Accepts per second | Accept queue | Protocol | Result |
|---|---|---|---|
| 200 | 512 | HTTP | All succeed on an idle machine; on a saturated one, most fail |
| 50 | 32 | HTTP | All succeed after 21 s |
| 50 | 512 | HTTPS | All succeed |
| 50, or 10 | 512, or 128 | HTTP | Most fail, without recovery |

The collapse needs a queue whose wait exceeds the request timeout. Over HTTP a queued connection looks established, so a request waits on it and keeps its
permit. During a TLS handshake the request takes the next free connection instead. Returning to a replaced pool that still answers changed nothing:
one node replaced its pool once in 90 s.
