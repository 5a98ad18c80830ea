# SSD cache: rows, in one file per segment

## Problem

A node's SSD holds 27% of its data, and the hash order scatters hot rows. The cache may miss 1.2 times as often as an ideal row
cache, index 2 TB in 4 GB of RAM, restart in seconds and delete a segment's bytes on request. A hash table of rows needs 16 bytes
or more for each of 2 to 7 billion rows, which is 32 GB or more.

"Ideal" needed a definition. LRU is too easy and Belady's bound is out of reach, so we used an oracle that knows each row's
current popularity. All figures come from `experiments/cache-policies` of commit 242c769; those of the real cache are in `benchmarks/README.md`.

## Options

| Design | Static traces | Moving hot set | Notes |
|---|---|---|---|
| 4 KiB blocks, LRU (model) | 1.95 to 2.83 | 1.36 to 2.00 | Worse as rows get smaller |
| Rows, LRU (model) | 1.39 to 1.49 | 0.96 to 1.27 | Its index does not fit |
| Hot run by compaction, 4 times (model) | 1.07 to 1.12 | 1.78 to 2.13 | Given exact counts of all rows, cached or not |
| The same, 30 times | 1.18 to 1.29 | 1.17 to 1.22 | Each compaction also uploads the hot set |
| Sorted extract and log per segment (built) | 1.13 to 1.17 | 1.05 to 1.18 | Chosen |

The hot run wins if popularity never changes, but no one compaction rate is good for both kinds of trace, and it needs counts
for rows that are not cached. The three losers were modelled, not built.

An extract is sorted, so it needs an index entry per page instead of per row. Rows span pages: with padding, only three
1,040-byte rows fit a page and 23% of the disk is lost. The index holds the position of the row that crosses *into* each page,
so a lookup knows whether it needs one page or two. It reads 1.07 pages on average for 256-byte values, always in one request.

Rows fetched on demand go to a log at the end of the same file, with 16 bytes of RAM each. The limit of one log entry per 32 KiB
of capacity (1 GB for 2 TB) forces merges, which are most of the 20 KiB written per miss. One file per segment makes erasure
an `unlink` and lets a restart load nothing until it is needed.

## Eviction policy

Each row has a 2-bit counter, and a hand visits whole files. The model (`policies`) gave these multiples of the oracle:

| New row's counter | Counter limit | Age a file if cold share is below | Zipf 0.9 | Zipf 1.3 | 0.99, 3 turnovers | Rows rewritten per miss |
|---|---|---|---|---|---|---|
| 1 | 3 | always | 1.33 | 1.39 | 1.22 | 2 |
| 0 | 1 | always | 1.28 | 1.32 | 1.19 | 0.7 |
| 0 | 3 | always | 1.21 | 1.24 | 1.16 | 1 |
| 0 | 15 | always | 1.19 | 1.22 | 1.20 | 1 |
| 0 | 3 | 20% | 1.10 | 1.13 | 1.18 | 3 |
| 0 | 3 | 10% | 1.09 | 1.12 | 1.20 | 5 |
| 0 | 3 | 3%, rewriting at 3% | 1.12 | 1.15 | 1.43 | 19 |

The first version was plain CLOCK, and missed the target: 1.24 on the real cache at Zipf 0.99. We expected wider counters to fix
that, and they gained 0.02. What helped was not aging while there are cold rows to evict: rows that are read once then displace
only each other. On the real cache a threshold of 20% gave 1.12 to 1.15 on static traces and up to 1.20 on moving ones; 25% gives
at most 1.17 and 1.18. The threshold was chosen on the same traces that are reported.

## Rows that are hot in RAM

The RAM tier absorbs the reads of the hottest rows, so the SSD saw them as cold: with a RAM tier of a tenth of the SSD, only 10%
of RAM hits had their row on the SSD, and a restart would have fetched the rest from the store. Eviction and compaction now ask
the row cache before they drop a row. That raises the share to 99.8%, and from 24% to 89% with a moving hot set, for 0.02 more
misses (`ram-heat`). The remaining rows became hot in RAM after they had left the SSD; the next compaction restores them.

## Writes

A real node missed 1.4 times as often as the ideal cache without writes. That was the measurement: it ended after 16 reads per
row, with writes during the first 11. At the cache's boundary a row is read once in 4 reads per row, so nothing can have learnt its
rank by then. `measure hit-ratio`, which adds a tree, a memtable and a row cache to the SSD cache, gives 1.42 for the first 8
reads per row, 1.20 for the next 8, and 1.15 at 50. A row cache of 2% or 10% of the SSD made no difference, and the standbys' tenth
is not held free, as we had assumed.

The real loss was under writes, which nobody had compared with the ideal. With 0.15 writes per read, a hot row's new version
started cold and was evicted, while its old version kept its counter, and the row cache kept every old version hot because it
was asked by position. Multiples of the ideal miss ratio, for 200,000 rows at Zipf 0.99:

| Version | 2 MiB segments |
|---|---|
| Before | 1.74; 2.13 at Zipf 1.3, where old versions filled 35% of the SSD |
| Ask the row cache for the exact record, by itself | 1.74 |
| A flush moves each row's counter to the new version, by itself | 1.35 |
| Both (chosen) | 1.31 |
| Both, and a write counts as a read | 1.30 |
| Both, aging below 15% instead of 25% | 1.29. Not taken: the table of policies shows that less aging costs more on a moving hot set |

Old versions still take 4% of the SSD at Zipf 0.99 and 10% at 1.3, until the hand reaches their file. Two attempts to free them
sooner failed:

| Attempt | Segments | Zipf 0.99 | Zipf 1.3 | Bytes written |
|---|---|---|---|---|
| Evict all cold rows from the file with the most replaced rows | 512 KiB | 1.39 to 1.46 | 1.53 to 1.58 | +14% and +36% |
| A bit per replaced row, and drop only those (`experiments/cache-policies/replaced-rows.patch` of commit 242c769) | 1 MiB | 1.33 to 1.33 | 1.51 to 1.48 | +8% and +28% |

The first evicts new rows before their second read. The second halves the old versions, but the space goes to rows outside the
ideal set. We had expected about 0.1 from it.

Small experiments overstate the ratio in two ways that pull in opposite directions, so no segment size removes both. Each file
has about 13 KB of header, directory and padding: 17% of the SSD with 512 KiB segments, 4% with 2 MiB, and a calculated 0.1% with
64 MiB. And during a merge each input run has one segment that is cached twice, which is up to a fifth of a 57 MB cache.

A real node with writes went from 1.87 to 1.39 at Zipf 0.99. Without writes it reaches 1.18 after 45 reads per row.

## Heat without reading the rows

`get_heat` read a segment's whole file, because RAM holds no positions. Every heat summary therefore read the whole cache of its
range, in bursts of 500 to 600 MB/s that raised a lookup from 0.4 to 2.6 ms. Each file now has a list of its positions, of 5 to 8
bytes per row. Two-byte hashes would be smaller, but the row cache needs the exact position to say whether a row is hot.

## What went wrong

- Eviction deleted a file once it had no rows, and with it the segment's filters. Metadata now goes last.
- The first version cached no more segments than it could keep open. A run with 30,000 files under a hard limit of 20,000
  descriptors missed 70% of its reads. Files past the limit are now opened for each read.
- Writing an extract alternated between encoding and waiting, at 420 to 520 MB/s. One overlapped write gives 750 MB/s, where fio
  writes 1,390 MB/s.

## Eight levels

A hot set of 75% of the SSD missed 2% to 6% of its reads under writes. Counter 0 meant dead, unread, just fetched and aged alike, and
reclaiming dead versions aged the live rows. A prototype measured each change in simulated time:

| Change | Steady | During a backfill |
|---|---|---|
| Two-bit counters | 0.74% | 2.8% |
| A level for dead rows, by itself | 0.005% | 2.3% |
| A level for unread rows, by itself | 0.74% | 0.74% |
| Both | 0.005% | 0.020% |
| Both, with a mark for every flushed row, wider filters and paced aging | 0.0002% | 0.0002% |

Caches keyed by row were calculated and rejected: 4 KiB sets overflow for 27% of 1 KiB rows, a log needs 15 to 67 GB of index, and either can be stale.

The constants were then tuned with `measure hit-ratio`, on a 48 MiB cache, one run each, with the seed that is reported.

| Change, by itself | Zipf 0.99, times the ideal | Misses if 5% of writes are new keys |
|---|---|---|
| None: 8% cold rows, 3% garbage, 1% free, generations of 1.5% | 1.249 | 0.083% |
| Generations of 0.5% / 2.5% | 1.239 / | / 0.105% |
| Four to twenty times the aging interval | 1.249 | 0.090% |
| 1.5% garbage and 0.4% free (2% and 0.5% were chosen) | 1.231, with 10% more writes | |
| 3% cold rows | 1.231 | 0.029% |

Fewer cold rows looked free until the hot set moved: 1.254 and 1.152 for a slow and a fast one, against 1.226 and 1.106. So the limit is 8% while
newly read rows are mostly misses, and 3% while they are hits.

With fixed generations a larger SSD hardly helped a fast turnover, because abandoned rows took the space and new ones left before their
first read. A generation now grows with the first reads in it. With 25% new keys, misses fell from 3.0% to 2.1% on an SSD of 1.5 times the hot set, from
2.0% to 0.47% at 2 times, and from 1.1% to 0.12% at 3 times. The other traces changed by at most 0.004 times the ideal.

## On real nodes

`tierkv bench tiers`, with 200 MiB caches, on an 8-core virtual machine with one disk. Each is one run, with phases of 10 to 15 s.

| Case | Store reads per fetch: steady, backfill, after | Fetch p99 |
|---|---|---|
| Three nodes, 200 rows of 1 KiB, SET backfill; 2,250 fetches per phase | 0.044%, 0, 0 | 9 to 12 ms |
| The same with an HSET backfill, whose loads overloaded the nodes and failed requests | 0.046%, 0, 0.22% | 13 and 17 ms outside the backfill |
| One node with 100 MiB, 200 uniform rows of 200 B; 720 fetches per phase | 0, 0, 0 | 8 to 11 ms |
| One node, 20 rows, 1% new keys | 0, 0 in two steady phases | 3.9 and 1.4 ms |

The last case first missed 2.4% of its reads, which no simulated trace showed. We had removed the flush's check of the row cache, thinking that eviction's check was enough.
But a row that is read only while unflushed has left RAM by the time eviction asks. The two middle rows were measured before that fix.

## Hot rows that real nodes lost

Some runs of `tierkv bench tiers` sent 1% to 2% of the hot reads to the store. We suspected a slow disk. The disk was 10% busy; a time series of the bytes by level showed two faults.

| Case | Cause | Store reads per 100 fetches: before | After |
|---|---|---|---|
| `--row-type hash --value-size 200 --skew 1.2` | The standby's limit left 3% for unread rows, but they held 17%. So standby rows evicted cold ones, which raised the limit, until the standby had 61% of the SSD. The limit now uses the real generation size, and fetched rows also end a generation | 283 to 327 | At most 0.023 |
| `--row-type hash --nodes 1 --namespaces 12` | During a burst of misses, merges of logs kept the appender busy, and it dropped 23,000 fetched rows. Appends now interrupt the merges, and a small cache may have 131,072 log entries, or 2 MB of index | 18 to 214 | 0 |

The remaining store reads, about one for 6,000 fetches, are false positives of the 18-bit filter of the oldest run. The larger log limit also flatters the SSD writes of
caches under 4 GB: at full size, a miss still costs up to 16 KiB of merging.

## Key turnover

With 1% new keys, 0.004% of the reads missed. We guessed that rows aged too soon after their first read, and changed three constants of the aging without any gain.
Counting the misses by the row's earlier reads showed that 917 of 919 were first reads. A compaction's output admitted unread rows only while *all* its admitted rows were under 2% of the cache.
Counting only the unread ones gave under 0.0001%.

The guess was right for faster turnover. A row-level model of the policy, not kept in the repository, gave:

| Change | 5% new keys | 10% | 25% | Zipf 0.99, times the ideal |
|---|---|---|---|---|
| None | 0.012% | 0.10% | 1.26% | 1.156 |
| The first read of an unread row gives level 6, by itself | 0.0012% | 0.036% | 0.98% | 1.158 |
| A generation ends after first reads of 20% of the cache, by itself | 0.009% | 0.075% | 1.42% | 1.156 |
| **Both** | 0.0008% | 0.016% | 1.11% | 1.158 |

The real cache gained less: the first change alone took 5% new keys from 0.067% to 0.048% in 48 MiB.

## Distance from the ideal cache

The earlier 1.35 at Zipf 1.2 was measured after 24 reads per row, when a row at the cache's boundary has been read about once. It is 1.23 after 100.
The same model, with 95.5% of the space usable as for 1 KiB rows, and 87.5% as for 200 bytes:

| Policy | 1 KiB: Zipf 0.99, 1.2, slowly moving | 200 bytes | Cost |
|---|---|---|---|
| **As built** | 1.16, 1.18, 1.21 | 1.23, 1.27, 1.27 | |
| 3% cold rows instead of 8% | 1.13, 1.16, 1.24 | 1.20, 1.23, 1.32 | |
| Levels of four bits | 1.14, 1.17, 1.27 | 1.21, 1.24, 1.33 | Many times the misses under key turnover |
| Counters of recent misses: the third admits a row as read | 1.12, 1.15, 1.19 | 1.20, 1.24, 1.25 | Exact counters; a sketch of a byte per cached row takes 3 to 12 GB |
| An exact, decaying count for every row, cached or not | 1.15, 1.14, 1.16 | 1.21, 1.22, 1.21 | Bytes for each of 7 to 29 billion rows |

No policy reaches 1.15 on both a fixed and a moving hot set, so none was built. With 200-byte rows the real cache gives 1.28 at Zipf 0.99 and 1.26 moving
(`--value-bytes 200 --disk-mib 128 --phase-count 2 --reads-per-row 11`). In 32 MiB it gives 1.32 and 1.29, and 1.38 at Zipf 1.2.

## RAM for the index

The index takes RAM: 18 bits per 4 KiB, 3 bits per row, 600 bytes per file, and up to 0.05% of `disk_cache`.
