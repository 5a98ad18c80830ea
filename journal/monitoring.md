# What an on-call engineer sees

All runs used release builds, `s3sim` and four cores of a machine that other work kept busy. Trust the counts more than the times.

## Declaring metrics

Names and types were guessed from the suffixes of JSON fields, four crates had their own counter type, and no metric had a help text.

| Option | Result |
|---|---|
| One long-lived registry that every layer writes to | Gauges would be written at each change, the store's and the workers' plain counters would become shared atomics, and `TIERKV STATUS` could not be read from it |
| `define_statistics!` declares each field once, and a scrape fills a registry from snapshots | Chosen. Shared counters are prometheus-client's |

The metric names, types and labels, and the fields of `INFO tierkv` and `TIERKV STATUS`, were compared before and after: 967 lines, none changed, two counters added.

## The wait in the socket

| Option | Result |
|---|---|
| Kernel receive timestamps | Exact, but every receive would need `recvmsg`. Not built |
| The arrival time that write deadlines use | It is the start of a burst, so a socket that is never empty would report ever older requests |
| The event loop's previous poll, or the tick that a pause delayed | Chosen. It costs two clock reads for each sleep of the loop |

One node, `tierkv bench --keys 10000 --read-rate 5000 --write-rate 0 --duration 22s`, one run each. The node's figure is interpolated within a bucket, here 50 to 100 ms.

| Node | Client's fetch p99 | Node's read p99 without the wait | With it |
|---|---|---|---|
| Healthy | 0.8-1.0 ms | 0.09 ms | 0.32 ms |
| Stopped for 60 ms of every 100 | 60-61 ms | 0.24 ms | 96 ms |

## Hot slots, users and keys

Each worker samples one of 64 commands on average, under the lock that it already holds. A fixed distance would sample the same index of every pipeline.
Keys are sampled only while `TIERKV HOTKEYS` runs, because a permanent sketch would be one more store of keys that erasure must reach.

The socket wait, both samplers and the histogram of reads behind commits were timed together: node CPU for each `GET` of `valkey-benchmark -t get -r 10000 -c 20`, seven alternating runs.
The difference is within the noise.

| Pipeline length | Without: median (range) | With |
|---|---|---|
| 40 | 598 ns (561-676) | 615 ns (455-695) |
| 1 | 15.2 µs (11.1-16.7) | 13.8 µs (10.6-16.9) |

## Convergence

The gossiped view names an owner that has released a namespace or cannot activate it, so `is_converged` could be true while namespaces were unserved.
A flag in the member record would make every node recompute its layout at each change. Instead `TIERKV STATUS` asks each namespace's owner, only when its own view has converged.
That needs no new message, and works beside 0.1.0.

## Alerts under a real Prometheus

`python3 -m benchmarks.alerts.run target/release/tierkv --speedup 2` causes 19 faults, each in its own cluster, with the rules' durations halved. It applies the remedy once the alerts fire.
32 of the 33 alerts fired and then resolved, and the healthy cluster had none firing after the longest `for`. `TierkvOutputRejected` needs faulty memory, and was not caused.

| What misled | Correction |
|---|---|
| With two of three nodes dead, the survivor declares nobody failed, so only the warning `TierkvNodeDown` applied, and the runbook said that the namespaces had failed over | `TierkvNodeIsolated` |
| A hot set at 90% of the SSD did not alert within its `for`, probably because it fell below 80% now and then | The rule uses the mean of 10 minutes |
| In a store outage with writes only, `status` showed 100% of reads from the SSD: refused writes counted as cache misses | They count as `none` |
| `status` showed a read p99 of 0.1 ms while reads on the non-cluster endpoint waited 73 ms for commits | The entry node's latency counts |
| A node with a skewed clock raised a critical alert although it served nothing | It raises `TierkvNodeNotReady` |
| Store timeouts raised an alert that said to run `verify`, and `status` said nothing of the stalled compaction | The alert names the store first, and `status` has a note |
| A paused node was reported as "Resource temporarily unavailable" | "it did not answer in time" |

A wrong guess: writes that failed 20 s into throttling seemed to need a longer `commit_interval`. In a second run none failed after 74 s, without any change.
