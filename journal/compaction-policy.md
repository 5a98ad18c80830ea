# Compaction policy

## Problem

A namespace of 2.5 TB receives flushes of a few MB. Each rewrite costs bandwidth, CPU and SSD wear,
since the cache is rewritten with it. Each run costs a filter probe per lookup (about 50 ns) and a GET
per SCAN page.

## Options

`measure policy` runs the real policy on simulated sizes: 6 MB flushes that load 2.5 TB, or that
overwrite it twice, uniformly. Merges take no time in it.

| size_ratio | oldest_size_ratio | max_run_count | Write amplification, load / updates | Runs, mean / most | Space, most | False positives, most |
|---|---|---|---|---|---|---|
| 0.1 (levelled, fanout 10) | 0.1 | 16 | 41.7 / 43.2 | 4.3 / 6 | 1.09 | 0.44% |
| 1 | 0.5 | none | 11.9 / 12.5 | 8.9 / 15 | 1.50 | 0.62% |
| 3 | 0.5 | none | 9.3 / 9.3 | 12.7 / 20 | 1.50 | 0.62% |
| 7 | 0.5 | none | 7.8 / 7.7 | 19.3 / 38 | 1.50 | 0.64% |
| 15 | 0.5 | none | 6.7 / 6.2 | 29.5 / 57 | 1.50 | 0.65% |
| 3 | 0.5 | 8 | 15.2 / 17.2 | 7.2 / 8 | 1.28 | 0.63% |
| 3 | 0.5 | 12 | 11.0 / 11.7 | 10.0 / 12 | 1.50 | 0.64% |
| **3** | **0.5** | **16** | **9.8 / 9.8** | **11.8 / 16** | **1.50** | **0.62%** |
| 7 | 0.5 | 16 | 9.0 / 9.2 | 13.0 / 16 | 1.50 | 0.63% |
| 3 | 0.25 | 16 | 11.5 / 11.3 | 11.4 / 16 | 1.25 | 0.53% |
| 3 | 1 | 16 | 9.0 / 9.4 | 12.1 / 16 | 2.00 | 0.75% |

Every row is a setting of `MergePolicy`. The levelled row merges whole runs, not single files.

Levelling writes 4.4 times as much to save 0.4 µs per lookup. The limit of 16 runs costs 5% against no
limit. A ratio of 7 writes 6-8% less, but widens the filters (9.45 against 9.22 fingerprint bits per key),
which leaves almost no margin below 12 bits. An `oldest_size_ratio` of 1 saves 4-8% and allows twice the
storage. A tombstone counts as one average record towards that ratio, or a mass delete would free nothing.

## Steps

A merge of the oldest run takes hours. It advances in steps of eight input segments, and each step's
manifest trims the inputs to a cursor, so the extra space is one step and any owner can resume it.
The end of a step is chosen from the metadata before reading. Stopping once enough output exists would
discard the read-ahead of every input at each step.

Two problems appeared in review rather than in tests:

- The memory pool is not fair, so a stream of small reservations from warm-up could starve a
  compaction. Reservations now wait in one queue.
- Each takeover started the merge of an erasure again, so daily restarts would keep a 21-hour merge
  from finishing. The output run now records the erasure's time, and `plan_erasure` resumes it.

## Small namespaces

With 480 namespaces and a few GB, one or two flushes reach half of the oldest run, so by calculation each flushed byte is
rewritten 1.5 to 2 times. A due merge now waits until the namespace has 8 to 12 runs, for at most a minute, and only while the runs fit
half of its share of the SSD. The extra space is thus at most a minute of writes, and an idle tree has the same shape as before.
A higher `oldest_size_ratio` would have cost that space for ever. The price is more filter probes while writes are heavy.

A merge also used to choose its inputs before it waited for a permit, so a backlog became many narrow merges. It now plans again when it
has the permit, and overload makes merges wider. In the long run of [event-loops.md](event-loops.md), merges wrote about 0.67 bytes for each flushed one.
The two changes were not measured separately. They replace the pause of compaction during a backlog of writes.

## Not done

Compaction reads its inputs from the store even if the SSD holds them whole. That would save GETs, but
the read from the store is also what finds damage while a cached copy can still repair it.
