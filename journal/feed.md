# The feed to standbys, and takeovers from a replica

## Problem

A successor downloaded and replayed the failed node's whole stream, up to 256 MiB. With 480 namespaces on three nodes a failover took 1.5 s, and [3 to 4 s on links of 1 Gbit/s](bugs/slow-failover-with-many-namespaces.md).
A prototype also showed that 29% of the reads at Zipf 0.8 need unflushed rows, which no standby had.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Source of the batches | The owner sends them beside its PUTs | The standby polls the store: by a review's estimate $5,000 a month instead of $3,200, and a batch arrives only after its commit |
| Who connects | The standby subscribes | The owner pushes: it would have to compute every standby, and agree with each on its role |
| Start | At a flush that the subscription causes | A copy of the unflushed rows: edits need each row's batch number, and the copy races with writes |
| Form on the standby | The owner's `RowState`, built by the takeover's replay code | The encoded logs: they save the download, but not the replay, and can answer no read |
| What a takeover trusts | The store's checksums. That of a stream log covers its directory, so directories are not downloaded either | The epoch and the batch number alone: they do not detect a restored bucket |
| Changes without a batch | The owner says whether its own cache fills were suspended | A comparison of ingest IDs: each later kind of change would need its own case |
| Flush cuts | A replica keeps its memory sums by batch | A message at the start of each flush: a replica that marks have moved ahead would get it too late |
| Comparison | Rows that both have in RAM, and each unflushed row | Lookups in the tree: both read the same objects, so they would only add GETs |

## What went wrong

- **A replica kept a row that an ingest had replaced.** It adopts a flushed tree only once that is warm, so the row was still unflushed there, and I discarded only flushed rows.
  The simulation found it in three tests, as a stale read after a takeover and as a differing sample. It is now the planted bug `ingest_keeps_unadopted_rows`.
- **The subscription's flush changed three tests,** which relied on a row that stays in a log. They now write or read the row again after that flush.
- **The new timing showed an older fault.** When flushes failed everywhere and an outage followed, the last node to notice the outage looked like the only one that stalled, and ejected itself. The stall now decays.
  And if the store lost 30 to 70% of all requests, one upload could stall for 10 s by chance: 6 of 45 seeds of `faults_that_all_nodes_share_cause_no_takeover_under_load` ejected a node.
  A larger outlier factor left 5. With a limit of 60 s while the neighbors' requests time out too, none does.
- Seed 1599 with `--replicas` refused writes for 60 s while several damaged tables blocked the merges of a tree with `max_run_count` 3. The log shows no part of a replica in it. It is not fixed.

## Figures

`python -m benchmarks.cluster.failover` at `8fca0c28`, on one idle 32-core host: 480 namespaces, 2 threads a node, 1 KiB writes, the S3 stand-in's latency, three runs.

| Nodes | Writes/s | Writes resume after SIGKILL | Write p50 |
|---|---|---|---|
| 3 | 10,000 | 1.28 to 1.31 s | 107 to 111 ms in both |
| 12 | 18,000 | 1.04 to 1.17 s | |

The median claim starts after 0.58 to 0.69 s, of which detection takes about 0.45 s. The namespace serves after 0.84 to 0.95 s, and the first commits take the rest.

Since then, a standby whose feed closes probes the owner at once, and reads the stream's head meanwhile. That helps after a kill, but not after a pause or a partition.
At `1e7c7b58`, with terms, `--seconds 10` and 16 cores of a host whose other 16 ran another benchmark, in three alternating runs:

| Nodes | Standbys | Writes resume | Median claim starts | Write p50 | Cores |
|---|---|---|---|---|---|
| 3 | None | 1.14 to 1.48 s | 0.61 to 0.83 s | 107 to 116 ms | 0.31 to 0.40 |
| 3 | Feed and terms | 0.76 to 0.87 s | 0.28 to 0.30 s | 110 to 113 ms | 0.48 to 0.77 |
| 12 | Feed and terms | 0.73 to 0.76 s | 0.23 to 0.24 s | | |

## Open

- The goal of 0.7 s.
- The cost in capacity. Under writes alone, standbys add half or more to the CPU time.
