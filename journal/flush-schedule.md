# Flushes and failover with many namespaces on a node

## The problem

With 480 namespaces on three nodes, flushes were tiny, and yet a failover took 2-7 s. The two conflict: what is not flushed must be replayed.
Each figure below is one run on an 8-core virtual machine, against the S3 stand-in with S3's latency. No format or protocol rule changed.

## Options

| Option | Verdict |
|---|---|
| **Each namespace flushes once in a cycle of the stream, at a phase of its own** | Chosen. Half a cycle is unflushed at any time, so flushes can be twice as large for the same worst replay, and they do not come in bursts |
| **Copy each takeover's batches out of a log as it arrives** | Chosen. Whole logs had stayed in memory, and page faults took 34% of a successor's CPU time |
| Defer the swap that mirrors a flush | Not built. By calculation it doubles the stream's manifest, and saves 2.7 of a node's 31 PUTs a second. A flush still takes three swaps |
| Standbys that follow the stream, merged logs, or lazy replay | Not built, because the first two options reach 2 s |

## Failover

`python3 -m benchmarks.cluster.commits --nodes 3 --write-rate 10000 --seconds 60`: one thread each, 1 KiB values. The runs used a copy of it that also samples memory.

| Version | Failover | Growth of a successor's memory |
|---|---|---|
| Before | 3.9 and 4.5 s | 510 MB |
| Cycles and extraction | 2.9 s | |
| Background tasks repay the overrun of a turn | 2.0 s | 263 MB |
| Final, with the kill after 60, 45 and 60 s | 1.63, 1.60 and 1.47 s | 290 and 261 MB |

The third row was a surprise: the task that prefaults memory took 9 ms for each of its short turns, and so starved the replay that it was meant to help.
Above 26 MB/s on a node the cycle grows, up to four times, and so does the replay. That failover was not measured.

## Cost

| All PUTs a second | Logs | Manifests | Tables | For each node |
|---|---|---|---|---|
| 40 nodes, 60,000 writes/s of 256 bytes (`--nodes 40 --value-size 256 --memory-limit 2GiB`) | 450 | 497 | 19 | 24.2 |
| 3 nodes, 10,000 writes/s of 1 KiB | 33.7 | 53.6 | 8.2 | 31.8 |

`tierkv bench compare --system tierkv --seeds 0 --caches ssd --namespaces N` found 199,000 operations/s with 480 namespaces, and 206,000 with 36, where the
generator ended the search. It had been 52,000 against 239,000; [direct SSD reads](direct-ssd-reads.md) and other changes lie in between. With 480, trials from
167,000 up failed for some seconds after the search had overloaded the nodes.

## Steady writes

One node on four cores, with 480 namespaces and the stand-in's objects on tmpfs:

```sh
tierkv serve --threads 4 --gc-grace 3s --memory-limit 12GiB ...
tierkv bench --phases run --row-type string --skew 0 --write-mix updates=1 --read-rate 0 --keys 10000000 --threads 4 --write-concurrency 81920 --duration 900s
```

| Version | In flight | Duration | Writes/s | Slowest write |
|---|---|---|---|---|
| Before | 65,536 | 900 s | 225,000 | 1.7 s |
| Before | 131,072 | 60 s | 301,000, with 5,362 failures | |
| Cycles, batched heat lookups, longer slices without readers | 131,072 | 180 s | 357,000 | 1.65 s |
| Earlier hedges of large logs, and [less CPU in commits](write-path-cpu.md) | 81,920 | 900 s | 363,000 | 0.62 s |
| A later build, saturated at 3.87 cores; 16% more CPU for each write, from the host or the build | 98,304 | 900 s | 350,000 | 1.16 s |
| Tuned SlateDB (`slatedb-throughput --tuned --keys 10000000`), until it filled the 16 GB of tmpfs | 131,072 | 618 s | 137,000 | |

The target of four times SlateDB is missed. At 412,000 writes/s, in a run of 200 s, the node uses 3.6 cores: 35% of that for flushes and compaction, 23% for commits, and the rest
for connections and I/O. The profile is flat: the prefetch of keys takes 4.9%, `memmove` 4.6%, and no other function 4%. A flush writes 1.5 MB (0.8 MB before).
