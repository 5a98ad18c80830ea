# Blocking writes to an erased key

## Problem

In 0.2.0 a write that arrived after `ERASE` stored the key again. A proxy that hid the client's close, a resend after a lost reply, and a replay under a new request ID each revived 10 of 10 keys,
as on one Valkey. No rule on connections covers them all, so the key itself must refuse the write.

A blind `SET` reads nothing, and must stay so: it has to be queued in a store outage, and may cost 5% more CPU time.

## Finding the blocked keys

| Option | Result |
|---|---|
| Look up the ledger entry for each write (a prototype, for configured prefixes) | It revived no key. Three nodes used 1.26-1.41 cores against 1.28-1.35, at 3,000 writes/s. But a false positive of a filter reads the store, and so does every key that was ever deleted, because its entries share a position. Kept only as the fallback |
| Keep the blocked keys in the manifest | Each swap would upload them all. Not built |
| A separate object of blocked keys | A second commit path, with its own collection and repair. Not built |
| A third filter in each segment | A new segment version, a probe for each run, and still false positives. Not built |
| Scan the ledger at each takeover | Entries are spread among the rows, so that reads 625 GB for a namespace of a 300 TB cluster (computed). Kept only as a single pass after an upgrade or a repair |
| Copies of the entries at the start of each slot | 34 ranges for each run with 480 namespaces, and 16,384 with one (computed). Not built |
| **Copies at the start of the namespace, loaded into a hash table** | One range for each run, and no change to segments, logs or compaction. `ERASE` writes one more record |

The table only excludes keys; the ledger entry decides. So one rule covers a table that is still loading, over its memory limit, or behind a damaged index: the write uses the lookup.
The load starts with the claim. In simulated time with 30 ms requests, the first write after a takeover took exactly as long with blocks as without.

The table's key is the ledger's BLAKE3 digest. The row's position would cost nothing, but whoever has the bucket could then test guessed keys. A faster keyed hash of the position
cannot be computed from the entries of 0.2.0, which hold only the digest.

## Where the check runs

The prototype declared the entries of each command's keys. A script's writes are unknown until it runs, and a new command could omit the declaration.
So the check is where a transaction stores a row, and a transaction that lacks a record runs again. Sorted sets, sets and lists needed no code for it.

Entries and copies are at request positions, as request records are. A table drop keeps the blocks if it removes only rows. A promotion keeps them if it has the entries:
without `indexed_position`, the owner checks the ledger until it has rebuilt the copies. A change of the namespace count needs the same.

`TIERKV UNBLOCK` sets a flag in the entry. With a separate entry, `ERASE`, `UNBLOCK` and `ERASE` in one batch would have no order.

`drop_erased_writes` is off by default, because its writer cannot tell that nothing was stored. It gains a batch job that one erased key does not fail.

## Cost

`python3 -m benchmarks.cluster.erase_blocks --write-count 4000000`: pipelined `SET`s of new keys with 100 bytes, on one node with two client threads and 12 namespaces, and the stand-in with S3 latency.
Four alternating runs on a 32-core AMD EPYC virtual machine that ran nothing else.

| µs of node CPU time for each write: median (range) | Before | After |
|---|---|---|
| Direct port, no erased key | 2.94 (2.38-3.99) | 2.90 (2.28-3.22) |
| Endpoint, after a million `ERASE`s | 6.94 (6.45-7.58) | 7.72 (6.96-7.87) |
| Direct port, after a million `ERASE`s | 3.40 (3.03-3.86) | 3.94 (3.48-4.22) |

The medians of the last two rows are 11% and 16% higher, and the runs of one build differ by more than that. They also include flushing and merging the records of those `ERASE`s.

One profile of each case, on a busy machine, shows the check's own share of the node's samples:

| Case | Digest | Table lookup, with its lock | Total |
|---|---|---|---|
| Direct port, no erased key | 0 | 0 | Under 0.1%, apart from inlined loads |
| Endpoint, a million blocked keys | 2.2% | 2.6% | 4.8% |
| Direct port, a million blocked keys | 3.9% | 5.2% | 9.1% |

**So the cheapest write misses the 5% on the direct port, and is at that limit on the endpoint.** A new 1 KiB hash at 60,000 writes/s [costs 32 to 39 µs](write-path-cpu.md), of which the check would be 1% to 2% (extrapolated).
Not tried: a table without its own lock, and computing a pipeline's digests ahead, so that the table's cache lines can be prefetched.

No digest is computed in a namespace without a blocked key, or for a row that the command has read.

## Wrong guesses

A takeover first replayed all logged copies in order, so the older copy of a scan could replace that of a command, and end its block early. It now merges them as a load does.

The block first counted from the receipt's time. In one simulation seed all clocks were 257 days behind during the `ERASE`, and the block ended when they were corrected.
It now counts from the entry's time, which exists only once the batch is visible and the clocks agree.
