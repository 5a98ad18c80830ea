# Hash encoding

## Problem

The main job is HMGET of about 8 of 16 fields, with Feast's 4-byte field names. Valkey spends 2.3 to 2.7 µs of user time on that
request, four times its GET, and the target is twice Valkey's throughput with sockets and ownership confirmation included.
The bytes are read where they lie in a cache, so there is no decoding step in which to build an index. The same format must
serve hashes of 10,000 fields, per-field expiry and a stateless HSCAN cursor.

All figures are thread CPU time on a shared AMD EPYC, with random field choices and value lengths so that the branch predictor
cannot memorize them. Timings were bimodal, 1.6 to 2 times slower in some samples, probably when a sibling hardware thread was busy.

## Lookup

`cargo bench -p tierkv-commands --bench hash_layouts`, one run, median of seven samples, ns to find 8 fields:

| Fields | Linear scan (like a listpack) | Binary search of sorted fields | One-byte tags, scalar | Chosen |
|---|---|---|---|---|
| 16 | 257 | 414 | 166 | 79 (tags, 16 per comparison) |
| 128 | 1,326 | 784 | 449 | 308 (the same) |
| 512 | 5,066 | 1,014 | 1,424 | 437 (the same) |
| 513 | 4,506 | 1,016 | 1,054 | 365 (binary search of 32-bit hashes) |
| 10,000 | 92,618 | 1,669 | 15,388 | 296 (the same) |

- Sorting the fields is the obvious design and the slowest at 16 fields. Each step follows an offset and calls `memcmp`.
  It also loses insertion order, which Valkey keeps for small hashes and which applications come to rely on.
- Tags alone gain 1.5x over the linear scan. The vector comparison, with an inline comparison of 4- to 8-byte fields, gains
  another 2.1x; those two were not measured apart. A 16-field row has one group of tags, so the loop exit is predictable.
- At 128 fields the exit is not predictable, and tags are no faster than the binary search of hashes. They stay in use up to 512
  fields for insertion order and size: 4 bytes of overhead per field against 9.
- An open-addressing table was not built. Hash order makes the HSCAN cursor a plain hash value, lets a write copy unchanged runs,
  and has a logarithmic worst case without a secret seed. The lookup is 37 ns at 10,000 fields, so little is left to gain.

## Wrong guess: the lookup is the largest cost

With the lookup at 79 ns and parsing at 31 ns, the whole HMGET still took 236 ns. The rest was the reply: eight calls to `memcpy`
with unpredictable lengths. `copy_value` in `reply.rs` copies 4 to 32 bytes with eight overlapping moves and no branch on the length.

| Medians of six alternating runs, ns | `memcpy` | Overlapping moves |
|---|---|---|
| HMGET 8 of 16 | 233, 245, 257, 260, 278, 344 | 163, 164, 174, 257, 305, 314 |
| HGETALL of 16 | 191, 197, 199, 205, 258, 280 | 209, 209, 211, 279, 333, 340 |

Comparing the fast samples, HMGET gains 30% and HGETALL loses 10%, because its 4-byte fields were predictable already.
HMGET is the main job, so the moves stay.

## Writes

`HashEditor` collects a command's changes and encodes once. Unchanged runs are copied column by column, with a constant added to
their offsets. One field of a 275 KB hash takes about 7 µs, which is two copies of the hash (the editor's and the record's) at
memory speed. Valkey updates in place in about 1 µs, so this case is a loss, and filling a wide hash one field per command
is quadratic. Removing the second copy could at best halve it. The real remedy is delta records or one record per field; both
make a cold row cost several reads, so neither was built. A later change removed both copies for repeated edits within one
batch; see [the write path](write-path-cpu.md#wide-hashes).

Expiry times are a column that exists only if some field has one. Rows without field expiry pay nothing, and finding expired
fields reads 8 bytes per field and no entry.

## What the comparison with Valkey found

The data commands were written from probes of a real server and from reading how Valkey orders its checks. Random requests then
found only differences in edge cases: the text of `Unsupported option` (it ends at a NUL, keeps control bytes and is not cut at
128 bytes), and that a backslash does not escape the last byte of an inline request. After those fixes, 300 seeds of 20,000
requests in each protocol gave no difference. INCRBYFLOAT needs emulated 80-bit arithmetic to give Valkey's digits; that costs
about 0.7 µs per request.
