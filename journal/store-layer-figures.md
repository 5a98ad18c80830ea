# Store layer performance

These figures, measured with 0.1.0, cover the store layer alone, without caches or the Redis protocol. Store latency is log-normal: GET 20 ms median
and 100 ms p99, PUT 30 ms and 150 ms, independent for each request. Real S3 may be slow for all requests to one object at once,
and hedging gains less then.

```sh
cargo run --release -p tierkv-store --example store_experiments -- hedging   # simulated time; also: throttling, full
cd experiments/s3-clients && cargo run --release -- hedging                  # commit 242c769; real sockets; also: throttling, cpu
```

Simulated runs are seeded and independent of the hardware. Real runs used the stand-in over plain HTTP on loopback, with its files in
the page cache, on a shared 32-core AMD EPYC virtual machine with a load average of 15 to 37.

## Cold reads

The share of 20-key fetches that finish within 50 ms. The target is 99% with 1% of keys cold.

| | 0.1% cold | 1% cold | 5% cold | Extra GETs |
|---|---|---|---|---|
| Simulated, no hedging | 99.82% | 98.11% | 90.94% | 0% |
| Simulated, default | 99.96% | 99.54% | 97.77% | 63% |
| Real, no hedging, 3 runs | | 97.75-98.03% | | 0% |
| Real, default, 3 runs | | 99.32-99.35% | | 60-61% |

## One proven upload (simulated)

| Hedges | p50 / p99 | PUTs | HEADs |
|---|---|---|---|
| None | 31 / 152 ms | 1 | 0 |
| At the 75th percentile (the default is the 85th) | 31 / 109 ms | 1.26 | 0.08 |
| One at once | 21 / 74 ms | 2 | 0 |
| Two at once | 18 / 53 ms | 3 | 0 |

## Throttling (simulated, 60 s)

Every read misses. Each node also uploads 10 log segments a second, which count against a cap on the bucket.
GET rates exclude the first 2 s; throttled requests and retries are shares of all requests. The 40-node rows are from `full`.

| Nodes | Reads/s offered | Cap | Successful GETs/s: mean, worst second | Throttled | Retries | Longest read |
|---|---|---|---|---|---|---|
| 40 | 400,000 | Bucket, 3,500/s | 3,107 (89%), 3,091 | 6.2% | 1.2% | 1.5 s |
| 40, with 48 segments each | 400,000 | Bucket, 3,500/s | 3,107, 3,086; 2.0 reads served per GET | 6.2% | 1.2% | 1.5 s |
| 1 | 10,000 | Bucket, 3,500/s | 3,490, 3,473 | 1.3% | 1.2% | 1.4 s |
| 200 | 40,000 | Bucket, 7,000/s, of which uploads take 2,000 | 5,032, 5,010 | 4.4% | 1.9% | 1.5 s |
| 3 | 1,500 | Bucket, 100/s, of which uploads take 30 | 70, 61 | 6.4% | 2.8% | 1.5 s |
| 4 | 40,000, 70% on 4 prefixes | Prefix, 3,500/s | 25,773, 25,122 of about 25,770 possible | 0.7% | 0.6% | 1.4 s |
| 4 | 40,000 on 192 prefixes | Prefix, 50/s | 9,305, 7,638 of 9,600 possible | 2.2% | 1.6% | 1.5 s |

No upload failed, and their p99 was 137 to 165 ms. With four hot prefixes, every read of the other prefixes was served after the first 10 s.

## CPU

The client thread's time for one signed request, kernel included, without TLS; three runs.

| Request | Backend alone | With the store layer |
|---|---|---|
| GET 4 KiB | 26-29 µs | 30-36 µs |
| PUT 4 KiB | 40-44 µs | Not measured |
| GET 8 MiB | 3.0-5.1 ms, 16 in flight | 1.5-1.8 ms, 12 in flight |
| PUT 8 MiB | 2.5-3.2 ms | Not measured |
