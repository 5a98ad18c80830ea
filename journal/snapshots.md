# Snapshots, restore and drop

## Problem

After a bad job, a user had at best an export. In a trial of 0.2.0, importing one kept the wrongly inserted rows and reset another team's counter. Deleting 500,000 rows by `SCAN` and `UNLINK` took 35 s.

## Options

The costs come from a model of the merge policy, at 300 TB and 60,000 writes/s of 1 KiB.

| Option | Cost | Outcome |
|---|---|---|
| Pin the segments of a manifest | 174 TB, $4,000 a month, because erasure replaces all segments every 4 to 6 days | Rejected. A pin of over 2.8 days also misses the erasure deadline |
| Keep the logs, for recovery to any second | Changes C7 and C8, and ingests have no logs | Rejected |
| A barrier that no merge crosses | 16 TB, $560 a month; 13.9 runs instead of 9.6; 44% more bytes flushed and compacted | Chosen. Garbage collection and erasure keep their rules |

## The schedule

`python3 -m benchmarks.cluster.snapshots --keys 1000000 --seconds 55`, alternately with `--schedule off`: three nodes of four AMD EPYC cores, the endpoint, `s3` latency, 64 MiB of RAM cache and 4 GiB of SSD cache each,
60,000 reads/s and 4,500 writes/s. An hour of the default schedule is scaled to 3 s, so a run stands for 18 hours and does not reach the steady state.

| Three runs each | Off | On |
|---|---|---|
| Fetch p99, ms | 43.1, 3.05, 3.30 | 3.37, 39.4, 7.21 |
| Time that the virtual CPUs waited for the host, s | 0.2, 0.3, 2.9 | 0.5, 283, 45 |
| SSD writes, MB | 2,389, 2,573, 3,251 | 2,440, 2,714, 2,636 |
| Compaction output, MB | 1,007, 1,175, 1,181 | 1,047, 1,042, 1,203 |
| PUTs | 4,827, 4,855, 4,818 | 5,118, 5,162, 5,118 |
| GETs | 7,720, 1,513, 1,744 | 1,699, 2,200, 1,765 |

The host was contended in two runs with the schedule, and the first run without it has four times the GETs. The one undisturbed run is 2% and 10% above the other two. That is weak evidence, and needs a repetition.
The schedule is on, because it added no measurable compaction or SSD writes, and 6% more PUTs. By count, an idle namespace makes two swaps for a snapshot, and up to two for its expiry.

## Wrong guesses

- The prototype's restore used the head's last batch, so the ledger exempted every later delete, and all 1,500 deleted rows returned. The owner now takes the batch from its own barrier (K6).
- It also revived 500 keys that a later `EXPIRE` had ended, because an expiry has no ledger entry (K7). The price is that a restore cannot undo the replacement of a whole hash without `--include-absent`.
- The first design removed the later snapshots when an ingest committed, so a long import would have destroyed each snapshot taken beside it. A barrier now excludes the ingested runs (K3).
- Filtering rows as an import does would remove a member that was deleted and added again, although both states have it. A restore keeps the current state of such data, and the owner checks that.
- A drill found that the summary counted rows as restored that a concurrent write had hidden, that an `SADD` without effect was lost, and that an export missed an `ERASE` in a log before a `FLUSHALL`.
- A drop cannot be an ingest of tombstones: that takes time in proportion to the table, and a concurrent `HSET` would keep its whole row. So writes wait for one flush (J1).
