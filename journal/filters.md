# Filters at 29 billion keys

## Problem

At most 0.05% of 200-row fetches may wait for the store, which is 2.5 GETs per million keys over all runs. The fuse filters of 0.1.0 passed
one absent key in 240, and sent cached rows to the store through the filters of newer runs. They also took 36-41 GB at 29 billion keys,
where a 64 GiB machine allows 17 GiB. With 40% of them in RAM, 59% of reads failed, because each miss read 100 KB before it asked for the row.

## Options

`measure filters`, one run each. For the second design, `choose_filter_bits` returned 16. Both fuse designs already ask the SSD for the row first.

| Design | GETs per million: absent, cached | SSD bytes per absent key with 20, 5 and 1 bits of RAM per key | Probe of 10 runs | Encoding, per key |
|---|---|---|---|---|
| Fuse filters of 8 to 16 bits | 4,258, 310 | 15; 65,103; 82,489 | 1.9 µs | 21-34 ns |
| Fuse filters of 16 bits | 178, 170 | 12,912; 148,956; 192,297 | 1.8 µs | 21-34 ns |
| Pages, with Bloom filters built from them (chosen) | 3, 0 | 153; 1,502; 6,219 | 0.4-0.6 µs | 11-17 ns |

The encoding time omits the Bloom filter. Wider filters alone miss the budget 70 times, and fit less. What each part gains by itself:

- Asking for the row first keeps a cached row at one 4 KiB read with any memory, in version 1 too. It does nothing for absent keys.
- Fingerprints of 18 and 24 bits remove the GETs. Newer runs need more bits, because all 200 keys probe each of them, and only the 40 absent ones can err in the oldest.
- Pages cut the cost of a filter that is not in RAM 13 times (the figures at 1 bit). Bloom filters of about 4 and 8 bits then cut it 4 and 40 times.
- One prefetched cache line per run, reached without a hash lookup, makes a probe three times faster. These were not measured apart.

Considered, and not built:

| Option | Why not |
|---|---|
| A ribbon filter per page, of which RAM keeps some columns | About half the false positives at 4 bits, but an estimated 50 ns per key to build, at every rewrite |
| Truncated positions as fingerprints, which need no sort | Hash tags make positions dense in a few slots, and the rate of false positives rises with the density |
| A stored narrow filter | Its width would be fixed by the writer, which cannot know the memory of a later owner |
| Separate runs for request IDs | A second tree for compaction, damage and erasure. Separate pages and a separate budget protect reads as well |

A page is chosen by hash and not by range, so it needs no directory. Its entry count then varies, and each page takes the widest fingerprints that fit.

## What failed

- One lock per filter merged concurrent GETs. A lookup's suspended prefetch held it while the same lookup waited for it, until the deadline.
  The store layer merges the GETs anyway, so now the first finisher only claims the cache fill.
- Warm-up put the pages in the SSD cache's insert buffer, and flushed after each segment. With 8 namespaces of 64 concurrent loads, the buffer
  overflowed: 40% of the pages were dropped, and later fetches of them displaced the inserts of rows (fetch p50 108 ms, on busy cores). No small test showed it.
  With direct writes, none of 454,000 was dropped.
- After a restart at full size and under load, some reads fail for 5 s. The guess was that warm-up's large reads overload the disk. With only four at
  once, reads still failed for 4 s, and filters loaded about six times more slowly, so that was dropped. That run also had an erasure merge and a newer warm-up.
  The cause is unknown; the first opening of 113,600 files is a candidate.
- Two damage scenarios failed after the change, and the first guess was that repairs starved the merge. In fact the scenario had always relied on
  ending its writes with enough runs for a merge to be due. It now keeps writing.

## CPU time per read after 5 million request IDs

CPU time per read seemed to double after 5 million `ONCE` requests with UUIDv4 IDs. The cause is row cache eviction, and the cost ends at the next flush.
Unflushed records share the row index with cached rows, so `LockedIndex::evict_rows` scans them on every pass, although it cannot evict them.
Request records are small: 33 MB of memtables held about 250,000 entries, beside about 24,000 cached rows.

One run on an idle 8-core VM: 12 namespaces, `serve --threads 2 --memory-cache 8MiB --metadata-cache 8MiB --memtable-size 4MiB`. Each sample is the server's CPU time during
`tierkv bench --keys 2000000 --row-type string --value-size 200 --phases run --write-rate 0 --read-rate 20000 --fetch-width 200 --skew 0.8 --duration 10s`.

| State | Samples | Index entries | CPU µs per read | Of which background tasks | Fetch p50, ms | Fetch p99, ms |
|---|---|---|---|---|---|---|
| No IDs, 35 MB unflushed | 3 | 124,000 | 15.7-17.2 | 3.0-4.9 | 2.7-3.1 | 4.9-6.9 |
| 5 million IDs, 33 MB unflushed | 5 | 272,000 | 23.4-28.0 | 10.9-15.3 | 3.1-3.4 | 6.3-7.6 |
| 5 million IDs, flushed (a minute after the last write) | 4 | 24,000 | 13.2-14.9 | 2.3-2.8 | 2.7-2.8 | 5.0-5.5 |

In `perf`, eviction rose from 2.3 to 10.6 µs per read between the first two states. We had suspected the probe table, direct SSD reads, more runs and compaction.
But `find_candidate_run` took 0.23 µs in the first and the last state, no read took a filter page or a GET, and the slowest sample uploaded only 0.7 MB.
`list_heats`, which lists cached request records too, rose from 0.2 µs in the first state to 0.75 µs in the last. No sample had both no IDs and empty memtables,
so the table does not give the lasting cost of the IDs.

This is not fixed. Under continuous writes of any small records, the scan should persist, in proportion to the ratio of unflushed entries to evictable ones.
Neither that nor a larger row cache was measured. An untried option is a bit in the slot that lets eviction skip an unflushed entry without reading its row header.

## The data set

`tierkv generate` sorts only the keys of one slot, and expands each to its row as it writes: 1.4 µs of CPU time per row. The estimate was
15 stored bytes per row; it is 17.4, of which 2.7 are filter pages. Tiny rows would have needed as much space, and given 40 times too few segments.
