# Segment format, filters and run indexes

## Problem

Three targets conflict: at most 12 bits of RAM per key, under 1% of absent keys causing I/O over all
runs together, and a manifest that stays small at 7.5 TB per node.

## Filters

These are the filters of version 1. [filters.md](filters.md) says why they were replaced.

A tree has up to 16 runs. `xorf` offers 8 or 16 bits. With 8 bits, three runs already pass 1.2% of
absent keys. With 16 bits in all runs but the oldest, a third of the keys take 19 bits each, and the
average is near 13 before the index (both computed).

So the filter is our own binary fuse filter with any width, and a run gets
`8 + round(log2(older bytes / own bytes))` bits, from 9 to 16. The sum of the rates peaked at 0.62% in the
policy simulation. Owning it also fixes the stored format, and lets the decoder check every bound.

Measured at 100 million keys of 1 KiB, on the 14 runs with the most bits that the policy ever leaves:

| Change | Bits per key | Gain |
|---|---|---|
| 32 records per block, 32,768 keys per partition | 12.48 | |
| At least 64 records per block | 11.97 | 0.51 |
| 65,536 keys per partition | 11.63 | 0.34 |

The first row missed the target. The estimate had used the 1.125 cells per key of a large filter; one
of 32,768 keys needs 1.21. For the same reason the builder divides a segment into equal partitions,
instead of leaving a small last one.

A bug that only the measurement showed: flush compared its uncompressed size with the compressed size
of older runs. With Zstandard that narrowed the filters, and 0.82% of absent keys caused a GET instead
of 0.51%. All sizes in the policy are now uncompressed.

Even 0.5% is too much for the p99 of a fetch: 20 keys would meet a GET in several percent of fetches.
So the SSD cache answers "absent" when it holds a whole segment, and remembers each false positive
when it does not.

## Frames

One layout serves log and table segments. Log segments have no index, so each frame starts with a
marker derived from the ID and the offset. After damage, a reader finds the next frame with one
multiplication per byte, and one flipped bit costs one block even without an index. The same frames let
compaction read a partition whose own index is damaged.

## Run indexes

| Option | Why not, or why |
|---|---|
| Segments in the manifest | 37,000 entries per namespace, rewritten at every commit |
| One index per run | 5 MB before the first read, and rewritten by each compaction step |
| A root object above leaves | One more GET and one more PUT, and a single point of loss |
| Leaves of 1,024 segments, listed in the manifest (chosen) | Linear, but 6 KB at 2.5 TB and 16 KB at 7.5 TB |

The partition directory is in the `SegmentInfo`, so a fully cold read takes three rounds (index,
partition, block) and never reads a footer. The first version loaded metadata run by run. Prefetching
the older runs, but cancelling the prefetch after each run, took 160 ms for ten runs at 20 ms per GET;
keeping it alive for the whole lookup took 80 ms.

Each index is stored twice. Its loss would make 64 GB of intact segments unnamed, and garbage
collection would then delete them. Runs with up to four partitions are inline, so a small flush is one PUT.
