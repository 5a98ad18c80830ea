# Merged fetches

## Problem

In a cold start many readers miss on the same filter, index or block, and requests are scarcer than bytes.

## Options

| Option | Result |
|---|---|
| Merge equal ranges, with the first caller running the GET | Not built: its cancellation fails the others, and overlapping ranges are in flight twice |
| Round reads to large aligned chunks | Not built: every unthrottled cold read would pay for the chunk |
| **Disjoint fetches for each object, each a task; a queued fetch grows to cover nearby reads** | Chosen |

Growth costs no latency, because a fetch grows only while it waits anyway. With 40 nodes under one cap and uniform reads
(`store_experiments full`), one GET serves 3.1 reads if a node has 48 segments of 64 MiB, and 1.0 if it has 30,000. So at the reference
size only merging of duplicates and large warm-up reads help; nearby misses are too rare.

## Problems found

- Merging inverts priorities: a 4 KiB read can land inside a queued or hung compaction read. The reader gives a queued fetch its own position
  in the queue, and hedges one in flight with its own range. Under throttling it cannot hedge, so behind a hung fetch it fails at its deadline.
- Results were first published through `tokio::sync::watch`. The same-seed test failed on 1 of its first 15 seeds: `watch` spreads receivers over
  eight wait lists with a thread-local random number. Each reader now has a `oneshot` channel.
- Readers get copies of their slice, since a cached 4 KiB slice would retain a 1 MiB buffer.
- Compaction records corruption permanently, and with 30% damaged downloads three failures in a row happen 2.7% of the time. A range is therefore
  corrupt only after three downloads with the same invalid bytes; different invalid bytes give "unavailable".

## Gaps that fill the link

A cold start of 1.5 GB downloaded 45 times as much. Warm-up was the first suspect, but it was 7% of one node's bytes. The rest were
throttled reads merged across gaps of up to 1 MiB: 3,300 GETs/s carried 500 MB/s, the most that the store's link could, and commits took over 3 s.
The merge limit now halves on each late download and grows by 2 KiB on each timely one.

| Late after (40 nodes, one cap, one run each) | Slowest write in a typical second | `INDETERMINATE` |
|---|---|---|
| No adaptation | | 2,721 in 85 s |
| 250 ms | 1.3 s | 4 in 65 s |
| 100 ms (with the congestion changes of the same build) | 0.5 s | 0 |

The bytes fell only to 450 MB/s: the limit uses whatever bandwidth is free, since one GET then serves more reads. This needs a namespace of a few
segments; at the reference size nearby misses are rare. The cost: with 48 segments a node and no congestion, a GET serves 2.0 reads instead of 3.1,
because 1% of healthy downloads are late too.

## A budget for gaps

The gaps of one object may now total half of its size, or 1 MiB, in ten minutes. `tierkv check --scenario cold-start --throttle bucket --get-limit 350
--nodes 4 --duration 70s --read-rate 40000` has 0.82 GB of rows and no heat summary. One run each, and both passed:

| | Downloaded | Reads that got `UNAVAILABLE` | Final hit ratio |
|---|---|---|---|
| Without the budget | 8.9 GB, 10.9 times the data | 553,000 | 81.5% |
| With it | 4.6 GB, 5.7 times | 627,000 | 79.3% |

One block for each GET accounts for 0.8 GB. The rest was not divided among gaps, standbys, spare space and compaction.

## Loads behind a stalled background fetch

After an outage with hung requests, a repeated `ONCE` got `UNAVAILABLE` in 7 of 12 runs of the outage check. Its load had joined a background fetch that
was still hung or waiting for a retry. The first guess was an empty hedge budget, so a reader now sends its own request after 400 ms without a token.
That alone changed nothing (7 of 12): `Priority::Load` does not count as foreground, so loads never hedged a background fetch at all. Now they do, and 10 of 10 runs passed.
