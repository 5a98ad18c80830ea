# Bulk ingest

## Problem

A socket import costs the nodes about 13 µs of CPU for each row of eight fields: a parse, a ledger lookup, a log record, a flush and merges. The floor for
`import --bulk` was five times its rows per CPU second with fetch p99 at most 1.2 times that without an import, and the target twenty times.

## Decisions

The alternatives here were argued, not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Ordering the commit among writes | Hold evaluation, drain the queue, swap twice, restart the loads | A batch that carries the run, as FLUSHALL does: later writes would read a tree that readers cannot see yet |
| Invalidating RAM | Suspend fills, and evict what the run's filter passes, before the swap | A version check in each read slows the hot path; clearing the index evicts other tables |
| Who applies the ledger | The builder drops rows, and the owner checks | Tombstones from the owner alone: erased values would be uploaded again |
| Reading the ledger | Each filter once for a whole segment of rows, then only the blocks that it passes | A scan reads the whole namespace, because entries lie between the rows |
| Object names | A random ID from the owner, in the epoch field | An ID from the client could return after its objects became orphans |
| Several machines | Each parses all input, and keeps its namespaces | Dividing the files needs a shuffle, or one run for each machine. So parsing, on one thread, does not scale |

## Measurements

`python3 -m benchmarks.cluster.ingest --rows 5000000`, on one 8-core VM: three one-core nodes, 36 namespaces, 4 GiB of RAM and of SSD cache each, the stand-in with S3's latency,
100,000 ledger entries, and a build without LTO. CPU time is that of the nodes minus their idle rate. Latency is that of 30,000 reads and 4,500 writes a second,
for 20 s alone and then during a second import; for a bulk import only during its upload and commit, a few seconds.

| Run, in order | Rows/s | Rows per node CPU second | With the next 75 s | Fetch p99 alone, ms | Beside the import |
|---|---|---|---|---|---|
| Socket | 170,000 | 84,000 | 68,000 | 5.8 | 5.5 |
| Bulk | 282,000 | 515,000 | 313,000 | 3.8 | 4.9 |
| Socket | 158,000 | 78,000 | 34,000 | 3.4 | 6.0 |
| Bulk | 259,000 | 547,000 | 419,000 | 16.3 | 29.4 |
| Socket | 153,000 | 74,000 | 63,000 | 2.9 | 4.6 |
| Bulk | 260,000 | 481,000 | 363,000 | 4.2 | 4.2 |

The medians give 6.6 times the rows per CPU second, and 5.7 times with the next 75 s. The target is missed. The latency floor is not shown: p99 alone varies fivefold on this VM, and the ratio exceeded 1.2 in the first two runs.

With `--namespaces 480`, the default, one pair of runs missed both floors: 238,000 against 75,000 rows per CPU second (3.2 times), and fetch p99 5.2 against 1.9 ms alone.
Each namespace then gets only 10,000 rows; the cause was not profiled.

Replacing all 200,000 rows that are being read, with an export of themselves, caused no store read in three runs. Fetch p99 was 1.7 to 2.8 ms, against 2.3 to 3.8 ms alone.

| Step, one bulk run each | Rows per CPU second | With the time after it | Fetch p99 ratio |
|---|---|---|---|
| First version | 520,000 | 405,000 (10 s) | |
| The same, 10 million rows, under a profiler | 438,000 | 229,000 (75 s) | 1.08 |
| One pass over each block, a one-call digest, and no merge with the small runs below | 631,000 | 543,000 (10 s) | 1.07 |
| The same with segments of 8 MiB instead of 64; not kept | 540,000 | 454,000 (10 s) | 1.07 |

The three changes of the third line were measured only together. In the first version's profile, 16% was the kernel clearing new pages, 7% the record checks,
6% copies, 6% the digests and 6% the cache's file writes; no single part could give the missing factor of three.

## Wrong guesses

- The estimate for the owner was 0.5 µs a row. It is nearly 2 µs.
- The merge policy assumed that older runs are larger. It rewrote each ingested run at once, to absorb the small runs below it.
- A refused connection lost its error type, so any dead owner ended the import. The first test of kills restarted the nodes before it resumed, and missed that.
- 300 random seeds found 10 of 13 planted bugs. Dropped tombstones need an empty namespace, collected objects a long ingest, and a lost head an idle one, so one script covers them.
