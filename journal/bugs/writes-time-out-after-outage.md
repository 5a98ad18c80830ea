# Writes timed out for minutes after an outage that filled the queues

- ID: K13
- State: fixed
- Found by: the outage scenario on 40 nodes
- Test: `writes_succeed_within_a_minute_after_an_outage_that_filled_the_queue` and the tests after it in `crates/tierkv-server/tests/server/slow_stores.rs`, and `crates/tierkv-store/tests/store/slow_links.rs`

## Symptom

After 20 minutes without the store, [some writes still timed out 120 s later](../fleet.md#scenarios-of-020). The limit is 60 s.
On a link that carries the queue in 40 s, no flush finished in 120 s, and the queue grew again.

## Cause

1. A timeout assumes 4 MB/s for each request, but a node had up to 64 MiB of logs, 96 MiB of flushes and 96 MiB of compactions in flight. On a slower link they all timed out, and so did their retries.
   The congestion window ignored background uploads, and shrank only after replies.
2. An upload's wait for a permit counted toward its deadline. So a call could give up just after it had sent its request, and a flush then lost its other segments.
3. Each namespace encoded up to 64 MiB of logs at once, which raised a queue of 983 MB to 1,418 MB.
4. Hundreds of namespaces that had not attached to a stream each sent a manifest with a copy of a log of up to 1 MiB, which no window limited, and downloaded it again after each timeout.
5. A namespace refused writes behind its backlog only while its own commits were less than `write_timeout` apart. Flow control meanwhile slowed pipelines, whose replies then came over 10 s late.

## Fix

1. A timeout reduces the bytes of such transfers in flight to one request for each class, or to 8 MiB of logs. Fast replies restore them (`traffic/transfer_limit.rs`). Table uploads above 8 MiB get the [longer timeouts of large logs](large-upload-never-finishes.md).
2. A bulk upload keeps its position in the queue while others finish, and its deadline starts with its permit.
3. A node holds at most 96 MiB of large encoded logs, unless their uploads take over 20 s.
4. A log above 16 KiB is not embedded while over 16 MiB are queued. Limiting the manifests in flight instead still needed over two minutes. Logs below 256 KiB remain unlimited.
5. Once a node has been committing timed-out writes for `write_timeout` after an outage, it answers `OOM` to a write behind such a backlog, and to one that flow control would delay. An outage ends that state, so writes queue up to the limit again.

| Two nodes with 983 MB queued, 200 Mbit/s; one run each, before the change to flow control | Before | After |
|---|---|---|
| Last failed write | 65 s | 52 s |
| Share of timeouts among the failed writes | 43% | 9% |
| Resident memory of both | 3,170 MB | 2,490 MB |

What exceeds the memtables must cross the link twice, as a log and as a table. So a drain within a minute needs up to 35 MB/s for each GB queued, and the CPU time to flush it.
Letting the memtables take the whole queue was rejected: a successor would have to replay all of it.

The first test later proved to depend on its seed: unrelated random draws made it fail, and so did 18 of 24 seeds, with errors up to 111 s after the outage.

| Further change, cumulative | Seeds of 24 with an error after 60 s |
|---|---|
| Only full batches wait at `memtable_bytes`; the others at twice that. The backlog had left current writes no room until its flushes ended | 6 |
| An outage of 5 s sets the upload limit to its minimum. After fast failures, 64 MiB of logs had started together and timed out | 1 (73 s) |

With later code, 4 of 36 seeds had errors until 72 or 73 s. In those, one namespace's memtable was full, and its first flush finished after the second flushes of the others.
Its table had timed out behind the 8 MiB of logs on the link, and the retry had joined the end of the queue.

| Further change, cumulative | Seeds with an error after 60 s |
|---|---|
| The retry of a table upload precedes the waiting first attempts | 2 of 36 (64 s) |
| Its timeout also covers as many bytes of logs, up to 8 MiB | 0 of 48 |

## Cost

After a timeout, flushes and compactions regain their parallelism over a few round trips. They run one request at a time on a store that gives each connection less than about 3 MB/s.
A hung table upload can take four times as long, and 2 s more, to be repeated. While over 16 MiB are queued, a commit of over 16 KiB takes one more PUT latency. During a drain, a backfill is refused instead of slowed.
