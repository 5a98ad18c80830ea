# Writes that load cold rows

## Problem

An HSET backfill of cold rows failed a seventh of its writes on one node, and most of them on three, although the store was healthy. Each connection could
start 512 loads, so 18 connections overflowed the store's queue of 4,096 reads. Fetches shared that queue, and failed with them.

## Options

| Option | Verdict |
|---|---|
| A longer queue | The loads would time out instead. Only a write that has not started can wait without limit, because each reply renews the deadline of the input behind it |
| A limit for the node, first come, first served | A connection takes the permits that its own loads free, so a later one would expire. Not built |
| **A limit for the node, divided equally among the connections that have loads** | Chosen. It is 128 for each thread, at most 512, and four times that for a write that has used a quarter of `write_timeout` |
| Writing without the load | The replies of `HSET` and `DEL` count what existed, and a filter cannot prove that a key exists. `EXPIRE` rewrites the row. So one GET is the least for a present cold row, and none for an absent one |

Loads also have their own priority in the store. A read is hedged at the 40th percentile of the latency, which costs 0.6 further GETs. A write waits 100 ms
for its commit anyway, so its load gets only the two late hedges, for hung requests. A row that its write replaces is no longer inserted into the SSD cache first.

## Result

`tierkv bench tiers --row-type hash`, with an open-loop backfill, on 8-core virtual machines; one run each. The changes were measured only together.

| Case | Failed requests before | After | Fetch p99 before | After | The same without a backfill |
|---|---|---|---|---|---|
| `--nodes 1 --namespaces 12` | 24,958 | 0 | Over 1% failed | 9.4 ms | 8.6 ms |
| Three nodes | 496,449 | 0 | 427 ms | 3.8 ms, on a machine of twice the speed | 2.9 ms |
| `--value-size 200 --skew 1.2`; afterwards with `--backfill-size 0.2`, which also saturates the cores | 375,614 | 0 | Over 1% failed | 10.7 ms | 5.2 ms |

A node of one core loads 3,300 to 4,500 rows/s beside 10,000 reads/s. Before, it loaded up to 5,500, because its long queue let GETs merge.

The first 32 KiB or so of a connection's input have no reply before them, and must run within `write_timeout`. So hundreds of connections that all start a
long pipeline of cold writes at once can still get errors.
