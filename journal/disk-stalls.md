# A stalled cache disk

## Problem

After a disk stall of 2 s during a backfill, 0.2.0 made 2 to 8 store reads per 100 fetches for 40 s, and failed hundreds to thousands of requests. One run still failed requests a minute later.
Kernel traces showed event loops asleep in `blk_mq_get_tag` 37 times in 95 s, for up to 33 ms. One `MGET` of 4,000 to 20,000 rows got `too many SSD reads are queued` in 4 of 36 calls.

## Lost hot rows

| Cause | Change |
|---|---|
| After 1 s of bypass, compaction took every row for unread, and a slow disk caches no unread row | No step starts during a bypass, or while a flush still owes its rows their levels. A step that has started caches its rows as cold |
| A row fetched during a bypass was appended to the log of the file that held it. The next sweep took one copy for an older version, and marked both as dead | A timeout is no longer a miss, so the row is not cached again. A file lists each position once |
| Every bypass started a sweep, which took unreadable files for missing ones and downloaded them | Only rows that were really skipped start one, and it waits for the disk |
| Inserts whose write timed out were dropped | They stay queued |

Prototypes of the first two showed that either alone gains nothing: 7.6 and 5.2 store reads per 100 fetches in two phases with the first, 3.8 and 2.0 with neither, and 0.07 and 0 with both.
The last two were not measured separately.

The prototype let a running step wait 10 s for its levels. That holds compaction memory, which flushes share, and delays compaction on a hung disk even if writers wait for it.
Taking the levels from the heat summary was rejected too: a node with 160 namespaces saves each one's summary only every 40 to 160 s.

## Reads during a stall

A late read takes the first answer of the store or of the recovered disk. It retries the disk every 100 ms, and these retries are also the probes that end a bypass.
Before, only a new read could do that, and connections at their limit start none.

That alone still failed 41 reads in a stall of 2 s. The store's queue had reached its limit of 4,096, and a lookup waits in it twice, for its index and for its block.
Now 256 such reads use the store at once, and the others wait in arrival order. A read whose filter in RAM has passed skips the GET of the stored filter.

A store read costs about ten times the CPU time of an SSD read. So a node without that headroom still fails some reads in a stall that outlasts `read_timeout`.

## Submission

Neither io_uring nor `RWF_NOWAIT` keeps a direct read of a file from sleeping for a request of the device. A limit on the node's own reads assumes that it has the device to itself.
Stopping when the oldest read is late misses the first read after another process has filled the queue. So each event loop passes its reads to a thread, [unless one has just completed](ssd-fetch-latency.md#who-submits).

`IOSQE_ASYNC` would be shorter, and cost no latency in the roofline program (p50 0.91 against 1.03 ms, one run on a busy machine). But it does not cover Linux AIO,
submits each read separately, and its workers cannot be given the short time slice with which they would preempt a busy loop.

## One large `MGET`

The cache refused lookups beyond 200 ms of work, by the completion rate of the last 100 ms. One command has up to 1,024 lookups, so any 100 ms below 5,000 reads/s failed it,
whether the disk or the CPU was slow. A pipeline has at most 512. The limit is now at least 2,048: what the server admits, and one command.

## Result

`tierkv bench tiers --backfill-size 0 --steady-phases 1 --duration 10s --disk-stall 2s --ssd-size 60MiB --store-cores 8`, three alternating runs on an idle machine with 32 AMD EPYC cores. No request failed in either version.

| | Before (`d554334`) | After |
|---|---|---|
| Store reads per 100 fetches, from 5 to 15 s after the stall | 10.7, 10.4, 23.3 | 0, 0, 0.07 |
| Fetch p99 then, ms | 38, 38, 48 | 2.9, 5.5, 4.2 |
| Fetch p99 in the stall's phase, ms | 346, 330, 253 | 211, 273, 254 |
| Steady p50, ms, which includes the cost of the submission thread | 1.59, 1.41, 1.74 | 1.55, 1.72, 1.77 |

The rest are single runs on a busy machine, the first three with a backfill. Three nodes, the store and the generator shared the cores.

| | Before | After |
|---|---|---|
| 2 s on four cores: store reads per 100 fetches, in the two phases of 15 s after the stall's | 37.6, 17.5 | 0, 0 |
| 3 s on two cores: the same, in three phases of 12 s | 19.1, 8.4, **57.2** | 0, 0, 0.06 |
| 3 s on two cores: failed reads, and writes with `INDETERMINATE` | 17,404; 2,175 | 9,644; 4,939 |
| A loop device frozen for 3 s, whose queue another process has filled: slowest RAM hit | 2,979 ms | 10 ms; 5 ms with AIO |
| The same: slowest fetch of 20 SSD rows, at about 7,000 reads/s | 3,050 ms | 280 ms; 289 ms with AIO |

Failures a minute after a stall did not recur in three runs of the old code, and the run that had them left no logs. In each, the store reads lasted to the end, up to 75 s after the stall.
That run had its sweeps turned off, so nothing reloaded its lost rows, and up to 13% CPU steal. We infer that the store reads kept its cores saturated.

## Conditions

| Condition | Effect |
|---|---|
| A corrupt page or an I/O error | That read uses the store |
| A read takes 50 ms | It takes the first answer of the store or the disk, within `read_timeout` (`tree/stalled_lookup.rs`) |
| A quarter of the reads take over 20 ms | All reads do that, and only probes reach the disk. Compaction waits for the rows' levels for up to 30 s, unless writers or an erasure would wait for it |
| Over 2,048 reads and 200 ms of work are queued | Further fetches get `UNAVAILABLE` |
| Writes fall behind | Unread rows are not cached. Below about 30 MB/s, nothing waits for the disk |
| The file system is full | The cache shrinks by an eighth for ten minutes |
| The directory is deleted | Nothing new is cached until a restart |
| It cannot be locked or read at the start | The node does not start, because it could not recognize a restored bucket |
