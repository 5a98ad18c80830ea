# A store that is slow rather than throttling, and the replay storm

Both failures appeared only when S2 ran at full scale: 40 nodes on five 8-core virtual machines, the stand-in on another,
400,000 reads/s offered. The short version with 3 nodes passed with both bugs.

## 1. Congestion collapse

**Problem.** The store machine's network path was the limit (120 MB/s with small replies, one saturated core). It sent no
503, so no limit engaged. Each node kept about 300 GETs and 41 MB in flight, 60% of GETs were hedges and 60% timed out
after using their bandwidth. A minute after the restart, 55,000 to 77,000 of 400,000 reads/s were answered, 40 to 260 of
4,000 writes/s were acknowledged, and takeovers had stalled. Even without a restart, 16,384 concurrent cold reads got
20 to 1,000 answers/s.

**Options.**

| Option | Verdict |
|---|---|
| Lower the fixed limits in flight | Not tried: a healthy store needs them for wide cold fetches |
| Halve a window on timeouts | Not tried: from 41 MB to about 0.5 MB takes six rounds of 1.8 s |
| When most replies are late, set the window to what the path delivered in 150 ms | Chosen: one round |

The window starts at the fixed limit, so a healthy store sees no change. Read hedges stop for 5 s after a reduction.

**Gain by itself** (1 KiB rows, no bucket limit): 190,000 to 270,000 reads/s answered, 2,800 to 3,600 writes/s acknowledged,
hedges 307 and timeouts 9 on one node in 40 s. The data set was half as large as in the failing run, and each was run once.

**Cost.** A store whose median GET stays above 250 ms for another reason looks the same, and gets 128 KiB in flight per
priority and node until it recovers. Regrowth to the full limit takes about 10 s.

## 2. Log replay livelock under one bucket limit

**Problem.** A takeover replays up to 300 log segments at commit priority, which bypassed the rate limiter and the retry
budget. With 120 namespaces starting at once the store received 17,000 GETs/s against its limit of 3,500 and refused 80%.
One segment that fails all 8 attempts fails the whole takeover, which starts again. After 180 s most namespaces still had
no owner: 44,000 reads/s and 590 writes/s were served. The wrong assumption was that commit-priority requests are few.

**Fix.** Range reads at commit priority wait for the rate limiter and the window, ahead of all other reads. Manifest reads and
uploads remain unpaced.

**Gain** (with the window in both runs, but 256-byte instead of 1 KiB rows): namespaces were served about 4 s after the restart,
90% of reads were answered, and retries were 2.1% of requests.

## 3. A path that drops packets

**Problem.** With 40 nodes and no throttling, the store machine's link queue (2,000 packets) overflowed. Many GETs (380,000 TCP timeouts in a run) waited for a
retransmission while the median stayed fast, so the rule "most replies are late" never applied: 180,000 hedges in 50 s, and 6% of writes got
`INDETERMINATE`, because commit replies were lost too.

| Change, 40 nodes, one run each | Writes that failed | Hedges in 50 s | Verdict |
|---|---|---|---|
| None | 6.8% | 144,000 (in 35 s) | |
| Late after four times the best recent latency (100 to 250 ms), and large background downloads spaced out | 6.3% | 181,000 | No gain from the threshold. It also shed a long cold pipeline when latency rose from 20 to 150 ms, which a server test caught. Removed |
| Also reduce when a tenth of replies, and at least 4, exceed 250 ms | 0.002% | 8,000 | Chosen |

The spacing stayed, unmeasured by itself: a 4 MiB warm-up GET ignored any window, because a request always fits when it is alone.

## 4. Uploads after an outage

Draining 40 queues put every namespace's 32 MiB of log uploads in flight at once, with hedges, and the stand-in held 7 GB.
Large log uploads now share a window of 64 MiB for each node, which late replies reduce to 8 MiB. Manifests do not wait for it.
The stand-in's buffers shrank in the same step ([s3-stand-in.md](s3-stand-in.md)), so neither gain is known by itself: its peak
went from 2.0 GB with 70 MB queues to 0.8 GB with 150 MB queues.
