# Rate limits under throttling

## Problem

In a cold start, 40 nodes offer 100 times what a capped store accepts. They know neither the cap, nor whether it is on a prefix or the bucket,
nor each other's rate. Successful GETs must stay above 80% of the cap, with retries under 10% and commits unharmed.

## Design

Every 250 ms a limit becomes the accepted rate plus 1% plus a tenth of its square root. The square root favours slow nodes, which equalizes
shares, and keeps the throttled share at a few percent for any rate. I rejected per-reply AIMD on paper, without measuring it: its throttled
share is inversely proportional to the node's rate, so no constant suits both 1 and 200 nodes, and one storm of in-flight replies collapses the rate.

Commits bypass the limits: at a few percent throttled, their retries succeed. Warm-up and compaction get fixed turns instead of strict
priority, because a starved flush would stop commits too. Reads beyond 400 ms of queue are shed on the caller's thread, before a task exists.

## Steps

`store_experiments throttling`; successful GETs/s, mean and worst second. Each row adds one change to the row above.

| Version | 1 node, bucket 3,500/s | 4 hot prefixes, 25,770/s possible | 192 prefixes at 50/s (throttled share) |
|---|---|---|---|
| First (commit 51d7c66) | 3,359, 1,262 | 25,540, 16,633 | 8,392, 3,060 (6.4%) |
| No burst credit after throttling | 3,474, 1,930 | 25,801, 24,590 | 9,425, 7,458 (9.9%) |
| A prefix limit needs 3 times the expected throttled count plus 3 | 3,491, 3,380 | unchanged | 9,170, 6,431 (2.6%) |

- A new limit began with 100 ms of burst credit. The burst was throttled too, and caused a second, unwarranted decrease.
- Two throttled requests on one of 48 prefixes happen by chance. They created prefix limits from tiny samples, which then competed with the bucket's.
- The 40-node case, which I expected to be the hard one, reached 89% in the first version (the other 11% are commits). Single busy nodes were harder.

## What failed

The first real run put 40 clients on one thread, with 512 requests in flight each and the stand-in in the same process. The thread saturated,
the process ran out of its 20,000 file descriptors, and it served 1,428 reads/s with 10% hedges and a longest read of 2.9 s. With four threads
and 320 requests in flight, changed together, it served 3,533. A store shared by 40 nodes must still accept about 13,000 connections at worst.

## Known weakness

SlowDown replies that do not depend on the rate, above a few percent of requests, drive a limit to its floor of 4 requests a second.

## Takeovers under one cap

After a restart of 40 nodes, 8,000 log segments need 2.3 s of a cap of 3,500 GETs/s, but some takeovers took 17 s. The first burst left their nodes
with limits of 6 to 40 GETs/s, while nodes with short logs already used the rest for reads. A replay is also a burst on one prefix, so the bucket's
cap was taken for that prefix's. The test `log_replay_gets_its_share_of_a_cap_beside_nodes_that_serve_reads` reproduces it; six seeds:

| Version | Slowest replay | Retries for 9,600 GETs when all nodes replay |
|---|---|---|
| Before | 5.4 to 21.7 s | 1,660 |
| A replay never creates a prefix limit | 5.5 to 8.2 s | 1,660 |
| Only: +50% after 2 windows without throttling | 3.2 to 10.3 s | 2,258 |
| Both | 3.4 to 4.5 s | 2,258 |
| **No prefix limit, and +30% after 4 windows** | 3.9 to 5.9 s | 1,850 |

The faster ramps exceed the 20% of retries that the older replay test allows. A constant increase of 20% or 5% per window was tried first on real
nodes and gained nothing. With the chosen version real takeovers took up to 6.1 s.

A takeover started again if its replay took over 20 s. With 220 GETs/s for the logs of 120 namespaces, few had an owner after 30 s. It now [keeps its downloads](bugs/cold-start-under-request-caps.md).
