# Warm-up and cache carry-over

## Problem

Hash order scatters the hot rows, so filling an empty SSD on demand takes one GET per row. At 3,500 GETs/s
that is about 3 MB/s of rows, and 2 TB takes a week (computed).

## Options

| Option | Notes |
|---|---|
| Demand loading | 206.5 s to 95% of the steady hit ratio, for 2.8 GB of rows and an SSD of 27% |
| A list of hot rows, read with large GETs (chosen) | 2.0 s. It downloads every block to keep a quarter of the rows. At 10 Gbit/s one GET's share of the request cap is worth 350 KB, so scanning wins unless fewer than one row in 350 is wanted; sparser blocks are fetched by themselves |
| A copy of the hot rows in the store | Not built. It would download 2 to 4 times less, but is a second copy of user data to rewrite after every change and to erase |

The summary is keyed by position, not by segment. A summary per segment would be useless after each
compaction, which is when a standby needs it. The price is that warm-up must skip shadowed versions, which an
owner does with the filters of newer runs; a standby has no filters in RAM and keeps some of them.

A summary's truncated hashes could confirm that a deleted key existed. So a step that discards keys removes
the summaries of its range, and a summary that was computed before such a step is refused when it is applied.

## Changes, each measured by itself

All are from `measure warm-up`, in simulated time.

| Change | Before | After |
|---|---|---|
| Fill the rest of the budget with a share of the next lower heat, instead of whole levels only | Hit ratio 0.849 after warm-up | 0.874 (steady: 0.879) |
| LZ4 in the store | Warm-up takes 3.8 s | 1.5 s |
| With 4 MiB segments: concurrency in bytes, and 4 MiB GETs (LZ4 arrived at the same time) | 17.9 s, 13% of the link | 3.3 s, 34% of the link |

An owner warms in steps of 5 s on its latest tree. One call would pin a version for the hour that 2.5 TB
takes, which stops garbage collection, and would load segments that compaction has already replaced.

## Carry-over

Compaction gives each output row the highest heat of its input versions. The first measurement showed the hit ratio
falling from 0.879 to 0.867 at the first step, and staying there. Lost heat was not the cause: a step's output is
cached before its inputs are removed, and a 512 MB step displaced a sixth of that 769 MB cache. With 32 MB steps,
the ratio stayed between 0.876 and 0.884 over 85 steps. A step is 0.03% of a 2 TB SSD.

## Wasted downloads

| Cause | Evidence | Fix |
|---|---|---|
| Only warm-up and compaction marked a segment as warm, so a restart loaded every segment that reads had filled | 433 MB after a restart with the disk intact | An owner marks all segments when its warm-up ends. That left 30 MB, and nothing in a run with a 3 GB cache |
| Markers outlive rows, so they would keep a former owner's shrunken cache cold | Found while making that change | They are ignored if the SSD holds less than half of the rows that the summaries name |
| Standbys loaded each new table, although compaction replaces most within seconds | 46 MB/s on three nodes, as much as the flushes wrote | Rows are loaded only for a segment whose metadata an earlier refresh has loaded. A planned move still loads everything |
| After a cold start, standbys competed with the owners | Both began within 2 s | The same rule delays their rows by one interval, and they wait while the node warms a namespace of its own |

We considered subtracting the cached rows from the summary instead of using markers. That is exact, but each 5 s step would read
and compare the positions of a whole summary range, about 10 million rows on a full-size node.

What remains is inherent in a list of hot rows: a standby downloads whole segments to keep a few of their rows. Four nodes
downloaded 845 MB in their first 100 s, while their standby shares held 30 MB.

## 0.2.0: a second copy, refill and moves

0.1.0 kept a tenth of the SSD for standbys, never revisited a segment that had a marker, deleted summaries whenever compaction dropped a
tombstone, and gave a move 60 s. Its markers are now only an optimization: a **sweep** subtracts the cached positions from each new summary. The
cost that made us reject this above is gone, because cache files now have position lists, and a sweep resumes by window.

| Question | Options | Choice |
|---|---|---|
| What feeds a standby | The store; the owner's files ($41,000 a month between zones, computed) | The store, guided by the summaries. Levels in segments and per-row messages would be a new format and protocol for the same result |
| Detecting changes | Two manifest GETs for each namespace; a digest from the owner | The digest. An idle standby does no I/O |
| Too little room | A sample of all segments; all hot rows of some | Some segments, so that downloads fall with the room: 8.7 of 12 MB in a test with room for three quarters |
| Which run holds a missing row | Read its block in every run; oldest run first, then filters with the exact position | Oldest first |
| Erasure | Delete the summaries; rewrite them in the step | Rewrite. Keeping an unchanged summary instead would race with a save that deletes it |
| Reads during a move | Release first; serve until the revocation; serve until after the activation | Until the revocation. The last needs a new confirmation rule, because a third node could take over without revoking the old owner |

`benchmarks/fleet/warm_failover.py`, one run each: four nodes, the stand-in with S3 latency and the generator on one 8-core VM with a virtual disk;
48 namespaces, 1 GB of 1 KB rows, 27% hot, SSD caches of 2.5 times the hot rows; 500 fetches/s of 40 rows and 3,000 writes/s. No answer was wrong.

| | 0.1.0 | First version | With the fixes below |
|---|---|---|---|
| Fetch p99 before the kill | 36-45 ms | 2-8 ms | 1.3-5 ms |
| After the kill | 51-65 ms until the return | 2.0 ms in the next second; 0-5 store reads/s | 1.9 ms and no store read after 4 s |
| Slowest fetch while 12 namespaces return | At least 368 ms | 769 ms | 85 ms |
| Cold start: store reads/s after 6 and 60 s | 779, 240 (with the loads of writes) | 442, 94 | 0, about 7 |
| Cold start: warm-up in the first minute, standbys included, against the data | 1.3x, without a second copy | 2.5x | 2.6x (4.4x with compaction and reads) |

Fetches failed for about 0.6 s after each kill. The first version had settled for 200 s, the last for 80 s, when the pause between sweeps still left
half of its copies a few rows short.

What was wrong in the first version:

- The target of a move listed itself in its slot map from its request on. Clients sent it reads, which it held although the owner still served.
- A compaction that ran beside a warm-up left cold outputs, and the next save forgot their rows. An owner that has downloaded rows now sweeps again
  if its tree has changed. `tierkv warm` had the same race, and waits for such steps.
- Budgets kept a tenth in reserve, and new runs could take an eighth. At exactly 2.5 times the hot rows, the second copy then barely fitted.

**One copy at the real size, extrapolated.** With 480 namespaces, each of 12 successors downloads one namespace of 625 GB: 17 minutes at an assumed 0.6 GB/s,
or about 12 with the third that a 3 TB SSD already holds. Compression to half would halve both.

### Cold rows

One node on that VM, 300 MB of data, an SSD cache of 30%, single commands from one client:

| | Median |
|---|---|
| A cold `GET` | 25 ms |
| `PREFETCH`, and the later `GET` | 0.19 ms, 0.08 ms |
| A cold `GET` with `CLIENT READTIMEOUT 5`, and its repetition | 6.3 ms (at most 7.5), 0.09 ms |
| `tierkv warm` of 20,000 rows, and a later `GET` | 1.2 s, 0.23 ms |
| `import` of 20,000 rows, without and with `--warm` | 0.6 s, 1.5 s |

## Faults that `bench tiers` found

| Fault | Fix | Effect |
|---|---|---|
| Concurrent loads of a standby counted on the same free space | Each reserves its expected size | Under 8.0 MB of downloads instead of 8.7, in the test with too little room |
| A standby with room for a quarter of the hot rows downloaded everything every two minutes, only to exchange rows | Its cycle is an hour, and its first download counts | Warm-up downloads of three nodes fell from 16-57 MB/s to 9-15 MB/s |
| A sweep took any cached version for the newest, so a former standby kept old versions and lacked new ones | Markers name their writer. An owner checks a standby's rows against the filters of newer runs | Fetches that waited for the store in the 25 s after a failover fell from 3.3% to 0.04% (`--system 'x=tierkv --disk-cache 333MiB' --namespaces 36 --failover --backfill-size 0 --steady-phases 4 --duration 25s --read-rate 7000`) |
| A summary omitted the rows of a concurrent flush, whose old versions are already dead | A dead row that no newer run holds counts as cold | Shown by a test |
| Skipped unread rows counted as a loss, and made the owner download their segments | Only rows that were read count | Not measured |

`tierkv bench tiers --cold-start --backfill-size 0` downloaded 2.4, 2.6 and 3.8 times the data in the first 30 s, on three successive builds. Warm-up took 1.7 to 2.1 of that,
because the owner and the standby each read every block. Demand reads, log replay and compaction took the rest. The last build flushed less often, so it probably replayed more.
In the next 30 s, 1.3% to 3.7% of the fetches still waited for a row that the warm-up had not loaded. Summaries that predate the end of the benchmark's first reads are a possible cause.

After 5 million `ONCE` requests with UUIDv4 IDs, reads of 2 million rows took no filter page and no GET. But a node with an 8 MiB row cache used 25 µs of CPU time per read
instead of 13, of which 5 were background work. We blamed the summaries' probes of request records; skipping those gained nothing. A later profile showed that eviction scans the unflushed records: see [filters](filters.md).
