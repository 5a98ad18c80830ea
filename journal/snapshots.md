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

The host was contended in two runs with the schedule, and the first run without it has four times the GETs. The one undisturbed run is 2% and 10% above the other two.
The schedule is off, because that does not show a cost below 10%. The run ends before the steady state, in which the model has 44% more compaction, and it has no trims or shortened TTLs, which add entries while a snapshot exists.

## Telling an overwrite from an expiry

Two states and the deletes do not say why a field is gone: a replaced hash, a trim and an elapsed TTL look alike. The first restore treated a value of the same type as trimmed, and one of another type as overwritten.
A drill on real processes showed both errors: it removed a key after `RENAME` or `SUNIONSTORE` had replaced it, and revived an expired field after a `SET`. These options were argued, not measured:

| Option | Outcome |
|---|---|
| Leave every key that lacks an element | It could not undo a replaced hash, which is the usual bad import |
| Record replacements | An ingest has no write path, and a trim before a replacement would return |
| Record each expiry | A blind `SET` never reads the version that has expired |
| Record the expiry time of a shortened TTL | An entry is written blindly, so a later one replaces the time that has elapsed |
| Record trims, moves, and shortened TTLs by class (K7) | Chosen. Renewals and plain writes add nothing, nor does anything without a snapshot |

Undoing a move at its source was rejected: after `RENAME a b` and `ERASE b`, the erased value would return as `a`. So the destination stays. An entry cannot name all sources, so the rule is by slot, which also covers chains of moves.

Writes without a change could always store their record, but each repeated `SADD` would then wait for a commit. They do so only while an import or a restore is open, and are otherwise remembered in RAM (I7).
The first fix listed commands in the evaluator, which single commands bypass, and missed the time before the barrier and the import without `--bulk`. The rule is now where a command skips its store.

## Times

One run, with the tool, three nodes and the stand-in (`s3` latency) on three shared cores, 480 namespaces, and 2 million rows of 200 bytes:

| Command | Seconds |
|---|---|
| `snapshot create` | 1.0 |
| `restore --apply` of 1,000 rows, and of all | 5.4, 10.7 |
| `export --snapshot` to a bucket | 5.4 with up to 128 namespaces at a time; an earlier drill took 33 with eight |
| `drop` of 200,000 rows, in a test build | 1.8 |

## Wrong guesses

- The prototype's restore used the head's last batch, so the ledger exempted every later delete, and all 1,500 deleted rows returned. The owner now takes the batch from its own barrier (K6).
- It also revived 500 keys that a later `EXPIRE` had ended, because an expiry has no ledger entry (K8).
- The first design removed the later snapshots when an ingest committed, so a long import would have destroyed each snapshot taken beside it. A barrier now excludes the ingested runs (K3).
- Filtering rows as an import does would remove a member that was deleted and added again, although both states have it. A restore keeps the current state of such data, and the owner checks that.
- A drill found that the summary counted rows as restored that a concurrent write had hidden, that an `SADD` without effect was lost, and that an export missed an `ERASE` in a log before a `FLUSHALL`.
- Counting concurrent writes by a second comparison missed a concurrent delete. The restore now compares digests of its records. With 2,000 damaged hashes under live increments, it listed 795 as concurrent, of which 707 were still damaged; the others were written just after the commit.
- A restore returned rows that were dropped before its snapshot, because a batch lookup accepted every requested key in a block. The drill found that only with drops and restores on the same keys, which the simulation now has too.
- A drop cannot be an ingest of tombstones: that takes time in proportion to the table, and a concurrent `HSET` would keep its whole row. So writes wait for one flush (J1).

## Limits

- A scheduled one is taken within two minutes of its ID, except in a new cluster's first half interval. If a namespace had no owner for that long, or `create` was killed, the snapshot is listed as unusable.
- To be able to undo a restore, take a snapshot first, and restore that with `--include-absent`.
- While a snapshot exists, each trimmed member and shortened TTL adds one or two 48-byte ledger entries.
- A restore fails the open `WATCH`es of each namespace. So does a drop, which also holds its writes for about a second. Dropped rows count in `DBSIZE` until a merge discards them.
