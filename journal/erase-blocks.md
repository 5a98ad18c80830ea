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

The table's key is the ledger's BLAKE3 digest. The row's position would cost nothing, but whoever has the bucket could then test guessed keys. So each entry also stores a SipHash of the position
under the ledger key, and a Bloom filter of those precedes the table. The entries of 0.2.0 hold only the digest: while one of them blocks, each write of its namespace uses the table.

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

| µs of node CPU time for each write: median (range) | Without blocks | With the table alone |
|---|---|---|
| Direct port, no erased key | 2.94 (2.38-3.99) | 2.90 (2.28-3.22) |
| Endpoint, after a million `ERASE`s | 6.94 (6.45-7.58) | 7.72 (6.96-7.87) |
| Direct port, after a million `ERASE`s | 3.40 (3.03-3.86) | 3.94 (3.48-4.22) |

The medians of the last two rows are 11% and 16% higher, and the runs of one build differ by more than that. They also include flushing and merging the records of those `ERASE`s.

Profiles show the check's own share of the node's samples, with a million blocked keys:

| Design | Direct port | Endpoint | Profiles |
|---|---|---|---|
| A digest, and the table under its lock | 9.1% (3.9% and 5.2%) | 4.8% (2.2% and 2.6%) | One, on a busy machine |
| A position hash, and one word of a Bloom filter without a lock | 4.6% (3.5-4.6) | 2.5% (2.4-2.5) | Three alternating runs of 2 million writes on the idle machine: median (range) |
| **The same, with a prefetch of that word** | **2.0% (1.9-2.1)** | **3.0% (2.9-3.1)** | The same |

The last two rows add up `may_block_position`, `prefetch_block_word`, `is_key_blocked`, SipHash and `ArcSwap` in `perf record -F 2000`. The digests of false positives add about 0.1%.
The first writes after the `ERASE`s also show 3% in BLAKE3. That is left out: it follows whichever port is measured first, while a flush digests the keys of the tombstones. The first row probably includes some of it.

The prefetch costs the endpoint 0.5% and gains it nothing; why the lookup still misses there was not examined. It stays because it halves the worst case.
The total CPU time of a write varies by more than either change. The hash makes a table entry 16 bytes instead of 12, and the filter takes 1 to 2 more.

No digest is computed in a namespace without a blocked key, or for a row that the command has read.

## Operations that ended a block

| Problem | Options |
|---|---|
| `repair --drop-damaged` of an unrelated newer segment ended 200 of 200 blocks, because a drop hides all older records of its range | Exempting entries from damage in the tree would let an older entry replace that of a restored object (not built). **The repair writes them again**, from the entry or its copy, whose key now has the slot: 0 of 200 |
| 267 of 300 keys that were deleted right after `configure --erase-prefixes` returned, because nodes poll every 3 s | A fixed wait proves nothing. An answer from each node would make one dead node fail the command (not built). **Each manifest names the revision in use**, which also binds a successor: 0 of 300 |
| A new ledger key ended all blocks | Digests cannot be converted. Requiring `erase_block` 0s risks that nobody restores the setting. **It needs `--end-erase-blocks`** |
| The Python writer skipped a refused transaction, with its deletes of other keys | **It skips only a write of one key.** A transaction that its own delete blocks gets `ERR` |

## Wrong guesses

A takeover first replayed all logged copies in order, so the older copy of a scan could replace that of a command, and end its block early. It now merges them as a load does.

The block first counted from the receipt's time. In one simulation seed all clocks were 257 days behind during the `ERASE`, and the block ended when they were corrected.
It now counts from the entry's time, which exists only once the batch is visible and the clocks agree.

`ERASED` was taken to mean that nothing needs repeating. But the refusal also discards the transaction's deletes, even the `ERASE` that caused it.

One word per lookup was expected to cost 2% without a prefetch. Its cache miss kept the check at 4.6%.
