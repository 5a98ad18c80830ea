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
