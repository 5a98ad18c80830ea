# Merged logs

## Problem

A collection is [one record](collections.md#stored-layout), and the base of an [edit](logged-edits.md) must be in a log that is flushed with it. So a changing window of 100,000 members was logged whole, flushed whole and compacted
once in each flush interval of about 13 s, whatever its update rate. Sixty such windows at 1,000 updates/s cost 18 KB of log and 26 KB of tables for each update, whose edit has 28 bytes.

The interval exists to bound the number of logs that a takeover reads, and to free the stream's logs. Neither needs a run.

## Options

| Option | Gain | Cost |
|---|---|---|
| A record for each member or page | The only one whose change of a cold value is cheap too | Expiry, `DEL`, `ERASE`, damage, export, restores and the caches all work on single records. A cold `ZCOUNT` takes dependent reads |
| Edits whose base is in a run | The log's half | Takeovers, replicas and repairs read runs to replay a log. No merge may expire a base whose TTL an edit has extended |
| Edits in runs too | All whole copies | The same, and lookups, damage, ingests and restores handle chains of records |
| Flush the small rows, and keep only the large ones in logs | Most whole copies | The runs no longer hold exactly the batches through one number, on which snapshots, ingests and replicas rely |
| **Merge the logs instead of flushing them** | Most whole copies | Small rows of that namespace are written once more. A takeover without a replica replays more |

Only the last was built. The first has [measured models](collections.md#stored-layout), and the others were rejected by argument.
A merged log changes no record and no run: its batches merely stay unflushed for longer, so a flush that a snapshot, an erasure or a replica requests works as before.

The flush follows once the other log bytes, with those of edits counted four times, reach the size of the changed large values. So the three whole copies of a period (log, first merged log, run) cost a bounded multiple of
the namespace's changes. It also follows at 64 merged logs, at 64 KiB of their digests, when unflushed rows take a third of their memory, and after a minute or two without writes.

## Result

`python3 -m benchmarks.commands.large_values`: one node of 4 GiB on one core of a busy machine, the direct port, and the stand-in at `s3` latency. The later build had no link-time optimization.
Figures are for each change, and the CPU time includes the node's idle work. The `zadd` rows are single runs. Those of 1,000 s include a whole period of 64 merges, and the flush of the initial load.

| Workload | Build | Log bytes | Flush bytes | Compaction bytes | CPU µs |
|---|---|---|---|---|---|
| `zadd --keys 60`, 1,000/s | Before, 120 s | 18,239 | 18,183 | 7,521 | 235 |
| | Merged logs, 120 s | 4,085 | 2,002 | 0 | 107 |
| | Merged logs, 1,000 s | 1,111 | 514 | 274 | 101 |
| `zadd --keys 3 --rate 100` | Before, 120 s | 9,293 | 9,189 | 1,711 | 536 |
| | Merged logs, 1,000 s | 682 | 275 | 154 | 656 |
| `hset --keys 3000 --members 1000`, three alternating runs of 30 s | 0.2.0 | 5,416-5,638 | 5,576-6,517 | 0 | 98, 95, 76 |
| | Merged logs | 2,901 | 0 | 0 | 83, 111, 73 |

The `hset` runs end before the postponed flush, so they understate the later build's cost. The slowest unrelated read of the long run with 60 windows took 1.1 s, while other benchmarks shared its core; it was not traced.
The time of a takeover without a replica was not measured.

1,620 simulation seeds with `--merged-logs` passed, with ingests, erase blocks, scripts, replicas or snapshots.

## What the design had to handle

- The digest of a log can move into a later log. A merged log has the number of its last batch, and must not get that batch's digest, which would hide its other keys from the damage.
- The restoration of a lost log finds a base by its batch. Without the range in the merged log's metadata, it would apply a later edit to an older version, and a sliding window has a constant length, so no check would fail.
- A replica that has applied only part of a merged log cannot be promoted.
- Wrong guess: only paged or edited versions need to count as large. A wide hash is logged whole before it is paged, so that copy counted as a change, and no hash was ever merged. The tests found it.

## Limits

The first change of a value after a flush or a load still logs it whole, and its flush writes it whole. So a value that changes less than once in a period gains nothing.

The changing values must fit [their share of memory](large-value-limit.md). Only a record for each page would serve them from the SSD.
