# Bitmaps, HyperLogLogs and RENAME

Distinct counts and bitmaps needed a Redis beside the store. Both are strings there, and a migration copies their bytes, so the encoding, the hash and the estimator must be Redis's.
A string was logged whole at each change, which is 12 KB for one element of a dense HyperLogLog.

## Log bytes

The mean of ten commits with one command each, from `change_is_logged_as_an_edit_only_with_the_feature`:

| Command | Whole value | Edit |
|---|---|---|
| `SETBIT` in 100 KB | 100,134 | 154 |
| `PFADD` of three elements, dense | 12,436 | 166 |

An edit holds byte ranges. 0.2.0 cannot replay one, so it needs the collections feature; without that, the commands log whole values.
A sparse HyperLogLog, of at most 3,000 bytes, is always logged whole, because an insertion shifts its bytes. A command that changes no bit writes nothing.

## CPU time

`cargo bench -p tierkv-commands --bench commands`: medians of seven samples in one run, on a busy shared machine, without sockets or the engine. Valkey was not measured.

| Value | Write without a change | Write with a change | `PFCOUNT` or `BITCOUNT` |
|---|---|---|---|
| 20 elements, sparse | 0.8 µs | 1.5 µs | 0.4 µs |
| 1,500 elements, sparse | 21 µs | 36 µs | 10 µs |
| 5,000 elements, dense | 0.17 µs | 1.0 µs | 26 µs |
| Bitmap of 1 KB | 0.14 µs | 0.38 µs | 0.26 µs |
| Bitmap of 100 KB | 0.14 µs | 7.1 µs | 17 µs |
| Bitmap of 1 MB | 0.16 µs | 1,070 µs | 156 µs |

So CPU time is not in proportion to the change: a changed string is copied twice. At 1 MB that costs 15 times more per byte than at 100 KB; the cause was not profiled.
Two options were not built. Strings in pages would avoid the copies, but every read of a string relies on contiguous bytes. Splicing one run into a sparse value would avoid decoding and encoding all of it.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| `PFCOUNT` | A read. It uses a count that Redis cached, and stores none | Caching the count, as Redis does, needs a commit and fails in an outage. Updating it in `PFADD` adds 26 µs to each change |
| A move to an erased key with `drop_erased_writes` | `ERASED` | Dropping only the destination loses the source, as `SMOVE` and `LMOVE` did at first. Replying `OK` and keeping the source acknowledges a delete that did not happen |
| `RENAME` and the ledger | The source counts as deleted. The destination is an overwrite, as by `SET` | Applying `erase_prefixes` would call a value erased that is still stored |
| `BITFIELD` under `ONCE` | Only with `INCRBY` | `GET` and `SET` would put 64 bits of any string into a request record |
| The reply limit of `KEYS` | An equal share for each namespace | The whole limit for each would let the entry node hold that many times more |
