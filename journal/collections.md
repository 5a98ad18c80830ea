# Sorted sets, sets and lists

## Problem

Velocity rules need sliding windows. Most have under 20 members, and a few have 100,000 with thousands of updates a second. A row was one
buffer that the first write of each batch copied, which is 4 MB for such a window. Readers must not see a queued write, and a refused
transaction must change nothing, so the buffer cannot simply be changed in place.

## Stored layout

`benchmarks/commands/windows.py`, three windows of 100,000 members of 16 bytes, one `ZADD` and one trim per update. One node on one core of a
32-core AMD EPYC VM, the direct port, the stand-in at `s3` latency, and 4 GiB of RAM, which held all rows. Three runs of 120 s, with the
layouts side by side on separate cores. Bytes are medians per update. CPU time includes the node's idle work, which dominates at the low rate.

Only the chosen layout was built. The others are **models**: the real engine gets the strings or hashes that they would write. Their CPU time
omits their searches, and includes parsing their extra commands.

| Layout | Updates/s | Log bytes | Flush bytes | Compaction bytes | CPU µs |
|---|---|---|---|---|---|
| One record, logged as edits (chosen) | 6,000 | 178 | 150 | 28 | 12.9, 18.1, 15.2 |
| Model: two records for each member | 6,000 | 204 | 208 | 90 | 16.4, 21.6, 17.6 |
| Model: a record for each page of 128 members, logged as edits | 6,000 | 199 | 79 | 26 | 16.3, 22.6, 18.2 |
| One record, logged as edits (chosen) | 100 | 9,109 | 9,001 | 1,333 | 294, 429, 344 |
| Model: two records for each member | 100 | 287 | 2,529 | 141 | 311, 429, 367 |
| Model: a record for each page | 100 | 1,801 | 2,388 | 928 | 255, 353, 286 |
| Model: one record, copied and logged whole (15 s; its zeros compress) | 100 | 4,000,137 | 352,017 | 34,668 | 5,849, 6,631, 5,734 |

The first flush of each run also holds the initial load, which is most of the models' flush bytes at the low rate.

At the target rate the three layouts are within a factor of 1.7 in bytes. At a low rate ours writes four to seven times more: a changing
window is logged whole and flushed once in each flush interval, about 13 s here, whatever its update rate. That is 0.6 MB/s for each window of this size;
the edit itself is 28 bytes. It suits a few large windows on a node, and not hundreds. Once the changing values of one namespace exceed
`memtable_size`, logging them whole makes the next flush due at once.

One record won because expiry, `DEL`, `ERASE`, damage, export and the caches all work on single records. Several records for a key
would need range deletes or generations in each of those, and a cold `ZCOUNT` would take several dependent reads. With one record, a cold or
unchanged collection is read where it lies, by binary search. For that it stores its member index, which is 12 of its 40 bytes per member. The index
holds scores and not ranks, which would save 4 bytes, so that neither a flush nor the first write sorts anything.

## Layout in RAM

A change converts a large collection or hash to a copy-on-write B+ tree. A command only reads the old version, and encodes its changes. The same
bytes are then applied to the tree, logged, and replayed by a successor. If the request succeeds and the open batch holds the only reference, they are applied in place.
A transaction that reads its own write gets a private root instead, and copies each path once. A buffer with an overlay of changes was not built:
ranks across both are awkward, and merging them is a pause that grows with the size.

One update of three such windows without a server, on a busy Xeon. The figures are ns, the best of 40 samples in each of three runs; they moved by a third between series.

| Change | In place | Copying each path | Kept |
|---|---|---|---|
| First version | 2,590-3,759 | 6,573-10,295 | |
| `triomphe::Arc`, whose uniqueness check is a load | 2,156-3,572 | 6,370-9,902 | Yes |
| Also a node search of fixed length | 2,084-3,286 | 6,446-10,212 | Yes, though its gain is within the noise |
| Also preloading a leaf's buffer | 2,366-2,940 | 7,021-9,210 | No |
| Instead preloading the children of a copied branch | 2,866-3,295 | 8,243-10,134 | No |
| That, with 8 children for each branch instead of 16 | 3,669-4,234 | 9,282-9,855 | No |
| That, with 31 | 1,824-2,185 | 7,176-9,029 | No: transactions and scripts copy |

We guessed that cache misses dominate the copy, and preloading disproved it. With 31 children, 46% of its time is cloning and dropping nodes,
which updates a reference count for each child. The tree takes 80 bytes per member. Encoding 100,000 members takes 3-7 ms and converting them 7-17 ms, each without yielding.

## CPU time against Valkey

The same EPYC VM and node, beside Valkey 9.1 without persistence. One connection pipelines 300,000 operations, and every reply is checked. The figures are µs of all server threads
for each operation, in three alternating runs; the host was busy during the second. These runs end before most flushes.

| Operation | Members | Direct port | Valkey | Median ratio | Ratio on the endpoint |
|---|---|---|---|---|---|
| `ZADD` and trim | 20 | 3.8, 4.9, 5.8 | 3.1, 3.5, 4.1 | 1.4 | 3.2 |
| `ZADD` and trim | 100,000 | 5.3, 6.9, 8.4 | 2.7, 3.2, 4.4 | 2.0 | 3.5 |
| `ZCOUNT` | 20 | 0.4, 1.0, 0.7 | 1.4, 3.2, 1.5 | 0.3 | 1.1 |
| `ZCOUNT` | 100,000 | 0.7, 1.5, 0.9 | 1.6, 3.6, 1.8 | 0.5 | 0.9 |
| `MULTI` of `ZADD`, trim and `EXPIRE` | 20 | 7.5, 11.6, 6.6 | 4.8, 9.4, 5.0 | 1.3 | |
| The same | 100,000 | 14.1, 16.2, 13.7 | 4.7, 4.7, 4.7 | 3.0 | |
| Two `INCR`, for comparison | | 2.6, 4.2, 3.1 | 1.2, 2.1, 1.3 | 2.2 | 5.1 |

Two writes of any kind cost about as much as Valkey's whole update on the direct port, and over twice as much on the endpoint, so no data structure reaches
a ratio of 1 there. Of the rest at 100,000 members, the largest part is the search of the member index, which reaches a random leaf for each added or removed member.

## Hashes

A hash without field expiry uses the same tree above 512 fields and 16 KiB, or above 64 KiB. That replaced the patch of one field in place. A hash
with field expiry [followed later](#changes-to-large-values).

| µs, direct port | Before | After |
|---|---|---|
| Pipelined `HSET` of one field of 10,000 | 4.8, 7.3, 5.6 | 2.4, 4.5, 2.9 |
| The same at 1,000/s over 100 hashes | 97, 113, 101 | 55, 61, 52 |
| `HMGET` of 8 of 16 fields | 0.61, 0.61, 0.74 | 0.60, 0.66, 0.90 |
| `HMGET` of 8 of 100,000 fields, in pages | 2.5, 2.3, 2.3 | 3.6, 4.8, 3.7 |

Both `HMGET` rows were regressions of the main job. `HMGET` now skips the general dispatch, and the lookups of its fields descend the tree together. A flush also puts
the encoded form back unless the hash has changed again. These were measured only without a server, on the Xeon, as the best sample in ns of three alternating runs:

| `HMGET` of 8 | Before collections | First version | Now |
|---|---|---|---|
| 16 fields | 166, 172, 173 | 178, 185, 186 | 165, 166, 170 |
| 100,000 fields, after a change | 1,955, 2,491, 2,736 | Not measured | 1,607, 1,693, 2,048 |

## A wrong assumption

The batch copies records of up to 256 bytes into its buffer, and we assumed that a paged one is longer. A list of 65 one-byte elements is not, and was logged
without its value. Reading the code found it; the random tests had no such small elements.

## Finds of an independent model tester

- Paging a wide hash at its first change made scattered single changes of 3,000 hashes 31% slower than 0.2.0, and raised an unrelated read's p99 from 7-10 ms to 25-29 ms (three runs on a busy machine).
  A hash is now paged at its second change before a flush.
- With 60 changing windows of 100,000 members on a node of 1 GiB, only 13 to 29 writes a second succeeded, because each flush makes the next change log the whole value again. That size [exceeds its row cache](merged-logs.md#limits).
- A transaction of random choices with large negative counts ran for 31 s. The count is now limited, and counts as work.

## Changes to large values

`python3 -m benchmarks.commands.large_values`: one node of 4 GiB on one core of a busy machine, the direct port, and the stand-in at `s3` latency. Three alternating runs of 8 s, or 16 s for `zadd`.
The later build had no link-time optimization. Costs are for each successful change, and include the node's idle work.

| Workload | Change | CPU µs before | After | Log bytes before | After |
|---|---|---|---|---|---|
| `zadd --keys 60`, 1,000/s | Large dirty pages borrow from the row cache, and their logged copy does not make a flush due. Success rose from 4-29% to 100% | 2,644-16,820 | 169-179 | 405,000-2,631,000 | 15,100-19,300 |
| `hsetex --rate 300` | Field expiry times are paged too, and an edit removes the expired fields | 1,971-2,202 | 208-226 | 370,000-531,000 | 1,647 |
| `setbit`, 1 MB, 1,000/s | The string of the open batch is patched | 227-249 | 68-77 | 12 | 12 |

Encoding pages for a log or a flush now yields; its gain was not measured by itself. `SETRANGE` and `APPEND` are logged as edits.

Scattered `HSET`s (`hset --keys 3000 --members 1000`) took 96-110 µs just before these changes, against 85-91 µs in 0.2.0. The cause is unknown.
We guessed at paging, and paged hashes below 256 KiB only at their second change before a commit. Two runs gave 110 and 125 µs against 126 and 129, which is within the noise, so that was not kept.

Nearly all of the remaining bytes are the whole copy in each flush interval. [Merged logs](merged-logs.md) later removed most of it. Two layouts would too, and neither was built:

| Layout | Gain | Cost |
|---|---|---|
| Logged edits whose base is in a run | At most half, because the flush still writes the value | Takeovers, replicas and repairs must read runs to replay a log, and no merge may expire a base whose TTL an edit has extended |
| Edits in runs too | All of it | The same, and lookups, the SSD cache, damage, ingests and restores must handle chains of records |

`ZADD` with a trim costs 1.1 times Valkey's CPU time at 20 members, and 2.1 times at 100,000. A profile of the latter has 14% in two searches, which reach random leaves of the member index,
about 15% in other work on the trees, 9% in `memmove` and `memcmp`, and 7% in zeroing new pages. The mixed workload's profile has no function above 5%. Neither was improved.

## Reading a change before it applies

A transaction that used a paged value after changing it copied each path, because the request might still fail. Cloning and dropping nodes took about 40% of a sliding-window script at 100,000 members.

| Option | Result |
|---|---|
| Change the pages in place, and undo on failure | Every failure path and savepoint must restore a version that the row index still names. Not built |
| Nodes without reference counts, freed by version | Needs unsafe code, and versions that branch at a rollback. Not built |
| **Patches wait, and reads see them through a table of pieces** | Up to 16 changed entries copy no page. The joined patch applies in place once the request has succeeded |

`script-large` at 30,000 calls/s took 25.0, 25.4 and 23.9 µs before, and 18.0, 16.2 and 19.8 after; Valkey took 12.4, 8.0 and 8.9 (alternating runs on a busy machine, without link-time optimization).
The later build also hashes a script's first key only once, which had been 5% of `script-small`. That was not measured by itself.

## Profiles

One core on the direct port, seed 211, with link-time optimization; shares of the samples. [The figures](release-measurements.md#velocity-features) are from the same machine, on which other benchmarks ran beside them.

| Mix | Collection code | Server | Write evaluation | Commands | Lua | Row index | `memmove`, allocation | Kernel | The rest |
|---|---|---|---|---|---|---|---|---|---|
| `mixed` | 6% | 20% | 10% | 5% | | 7% | 8% | 14% | 30% |
| `add-large` | 33% | 17% | 13% | 6% | | 4% | 11% | 4% | 12% |
| `script-many` | 4% | 20% | 10% | 8% | 14% | 4% | 12% | 4% | 24% |

- `mixed` has 0.5 times Valkey's capacity, and a write p99 above 500 ms ended all three searches. No function has over 5%, and collections have 6%, so no layout can close the gap: it is the cost of any durable write.
- `add-large` spends 14.5% in two searches, which reach a random leaf of the member index for each added and each removed member. It took 6.4 µs in this profile, and 9.9 µs in the earlier compared runs, whose nodes fell behind. An index of 12 bytes per member, instead of about 35, was not tried.
- `script-many` has 0.68 times Valkey's calls per core with the default 480 namespaces on its one node, and 0.98 with 12 (9.4 against 9.3 µs). So the miss is the fixed cost of each namespace's batch.
- `script-large` has 0.53 times. In a profile on another machine, those two searches took 11%, and the pages that the first write of each batch copies about 10%.
