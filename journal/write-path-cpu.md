# CPU per durable write

## Problem

With 131,072 SETs of 256 B in flight on one node, a write cost over 8 µs of CPU, compaction included.
The floor is far lower: parsing, two hash table updates and about seven copies or checksums of 300 bytes
should take about 1.5 µs.

Method: `tierkv bench --row-type string --skew 0 --write-mix updates=1 --read-rate 0 --write-concurrency
131072 --keys 10000000` for 14 s against one node with four threads, old and new alternately. The machine
was heavily shared (load 75 to 110 on 32 cores), so only CPU time per write is compared.

| Change | Before, µs | After, µs | Kept |
|---|---|---|---|
| One waiting future for each commit that a batch of a connection's writes shares, instead of a future, a timer and a waiter for each write | 8.1, 8.5 | 5.2, 5.7 | Yes |
| Memtable records as slices of the encoded log segment | 5.2, 5.5, 4.8 | 5.0, 5.4, 5.2 | No |

The first came straight from the profile: each publication woke every waiting write, also those of later
batches, and each then registered again.

The second was a wrong guess. Freeing records was 9% of the profile, so contiguous memtables should have
helped. But the original records are still freed one by one, only earlier, and by then they have left the
processor's cache anyway. It is the commit "Keep memtable records as slices of their log segment".

## Second round: chunks, early uploads and parallel flushes

Three problems, all from measurements: 2.4 times SlateDB on 4 cores with a core idle; a 1 GB backlog that never
drained at 60,000 writes/s; and work under the lock that reads take.

**Roofline.** With 131,072 writes in flight, the rate is that count divided by the latency. A commit uploaded its
batches and then swapped, and a write waited for about two commits of 145 ms, which gives 450,000/s whatever the CPU
does. At the 100 ms interval the limit is 655,000/s. So CPU savings alone could not reach the target.

The runs below used an 8-core virtual machine (4 cores for the node, 4 for generator and store) on which a write costs
about 1.4 times what it does on the machine of `docs/performance.md`. They last 12 to 15 s. The machine returns free
pages to its host, so kernel time varies by a factor of two between runs; compare the user time. Each row adds to the
one above, and the changes within a row were not measured separately.

| SET of 256 B | Thousand writes/s | Slowest, ms | User µs: connection | Commit | Flush and compaction |
|---|---|---|---|---|---|
| Before (7 runs) | 278-328 | 1,122-1,498 | 3.1-3.7 | 1.1-1.4 | 2.3-2.9 |
| Chunks and an index for each batch; memtables of log segments; full batches uploaded during a swap | 396 | 1,490 | 2.6 | 0.8 | 1.3 |
| Evaluation from the input buffer; pending writes indexed on demand; no immediate purge of large buffers (under `perf`) | 369 | 923 | 2.2 | 0.9 | 2.2 |
| Purge every 20 s instead of 4 s (3 runs) | 419-450 | 1,182-1,482 | 1.6-1.9 | 0.7-0.9 | 1.9-2.3 |
| Flush as four parallel segments, ahead of compaction; also [write slices](read-priority.md) (4 runs) | 462-486 | 707-732 | 2.3-2.6 | 0.9 | 1.7-2.0 |

The last column depends on how many compactions end within a run. On 32 quiet cores, three alternating runs of
`benchmarks/compare/run.py --suites throughput` gave 432 (400-433) thousand writes/s before and 618 (617-638) after,
at 7.4 and 5.3 µs per write. The costs: about 10% more PUTs for each write, and 1.5 instead of 1.26 times the space
at the end of a run.

- **Chunks.** The earlier attempt at log slices failed because each record was still freed by itself. Now a record is
  copied into its batch's chunk and freed while it is in the processor's cache. The queue has no global index to clean:
  a lookup probes each batch, which are few except in an outage.
- **Early uploads.** Waiting for all uploads at each interval, or publishing only at each interval, keeps the limit of
  655,000/s, so neither was built. Uploads stop once a commit is 500 ms late. With 1 s, 150 MB of the queue were in flight
  throughout an outage; now 80 MB are.
- **The allocator.** Clearing pages was 22% of the profile. mimalloc returns a range of 32 MiB at once, and all free
  memory every 4 s. Turning purging off in the old code alone gave 303 and 330 against 278 and 291 thousand writes/s.

**The reference rows gained little.** At a paced 60,000 writes/s of 1 KiB hashes, mostly new keys (three alternating runs):

| µs per write, user and kernel | Connection | Commit | Flush and compaction | Total |
|---|---|---|---|---|
| Before | 16.6-18.4 | 6.1-6.8 | 9.1-14.7 | 33-40 |
| After | 14.8-17.3 | 5.8-7.4 | 10.9-14.1 | 32-39 |

At that rate batches are not full and caches are cold. The profile is flat: copies 10%, wake-ups 10%, checksums 4%,
the filter probes that prove a key new 4%, LZ4 3%, hash encoding 3%. Unpaced, the same rows went from 120-129 to
about 150 thousand writes/s.

## The backlog

`tierkv check --scenario outage --nodes 1 --duration 20s`, which gives the node two client threads. One run each.

| Change | Commit rate in the drain | Drain |
|---|---|---|
| Early uploads and the cheaper evaluation | 27-82 MB/s | Over 120 s |
| Two background threads instead of one; compaction waits while the queue is over a quarter full | 60-125 MB/s | 38 s |
| Flush as four parallel segments, with the in-flight budget of warm-up | 110 MB/s | 12 s |

The wrong guess was the commit path. Commits were waiting for flushes, which took 3 s each: one thread did all flushes
and compactions, and the store allowed them 96 MiB in flight, which is one segment at a time. Smaller flush segments
also overlap building, uploading and the SSD cache's write. They cost three more PUTs for each flush.

## Locks that reads take

A memtable's index was rehashed under the exclusive lock, and FLUSHALL copied and freed memtables under it. Now the
commit task prepares such changes under the shared lock, and holds the exclusive one for 32 records or 32 KiB (more
only within one slot). A memtable is freed with two calls for each batch. The example `read_stalls` makes 900,000 reads
beside 100,000 writes/s; three alternating runs:

| | Reads above 100 µs | Above 1 ms | Slowest, ms |
|---|---|---|---|
| Before | 2,041-2,478 | 6-8 | 4.3-5.4 |
| After (6 runs) | 981-1,418 | 0 in five runs, 9 in one | 0.8-1.0 in five runs, 4.1 in one |
| With a fair unlock | 6,896-15,201 | 2-10 | 1.4-2.7 |

The remaining waits are probably reads that sleep while the commit takes the lock again, until the lock's own fairness
timer ends that. Handing the lock over was a wrong guess: the commit then waits for each woken read, and blocks all
others meanwhile. It is the commit "Hand the visible state to waiting reads between the steps of a commit".
Not tried: loading the index's cache lines before taking the lock, or a memtable that needs no lock.

## Wide hashes

A change to one field of an indexed hash without field expiry is a `HashPatch`. It is applied only after the queue has
accepted the write, so a refused write changes nothing, and in place only if no reader or older batch shares the buffer.
The first edit in each batch copies the record once instead of twice. Pipelined edits of one hash with 10,000 fields went
from 13.0 to 7.8 µs each, commits included (one run on a shared machine; Valkey took 1.2).

That does not help the benchmark's largest gap, one edit to each of many wide hashes. There the record is loaded,
logged, flushed and compacted whole, and the copies were a small part. Only delta records would remove that.

The first read of a 1 MiB value has no single cause either: 39% of it is the kernel clearing pages for the row cache, and
25% is copies from the SSD's pages to the record, the cache and the reply. It was left as it is.

## Runs that the current tables omit

In nine takeover runs of a commit before 4c3026d, the slowest took 3.5 s. An unfinished import comparison at a load average
above 100 gave only 3.9 times redis-py for JSON Lines, and 4.8 for Parquet.

## The peak rate is not a steady state

Thirty-second runs gave 3.1 times SlateDB with a space amplification of 2.0. At 90 s the rate was nearly the same, but space amplification
was 4.2 and single writes took up to 1.8 s. So part of the gain is deferred compaction, and the debt throttle had not yet settled the rate.
A run of several minutes, against SlateDB for as long, is needed before the target counts as met.
