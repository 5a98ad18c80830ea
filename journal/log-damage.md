# Logs that a takeover cannot read

## Problem

One wrong 404, or five equally damaged downloads, of an intact 6 KB log made 90% of a namespace's older keys `CORRUPT` for good. There
were three causes. A log had no filter, and in hash order 50 keys span nearly all positions. The next flush recorded the damage, and
compaction merged it. And `repair` restored no log.

## Which keys fail

| Option | Outcome |
|---|---|
| A filter inside the log | Lost with the log |
| A filter object for each log | A third PUT for every commit |
| A 16-bit fuse filter in the manifest | Its false positives grow with the namespace: 38,000 of 2.5 billion keys for a log of any size (computed) |
| A 32-bit hash of each position (chosen) | One XOR for each record, and 0.6 false positives for each logged key at that size (computed) |

A full memtable of small rows would put over a megabyte of hashes into every swap. So once they exceed 8 KiB, the next log stores them
and the manifest drops them. With 40 logs of 500 keys the manifest stays under 16 KiB, where the hashes alone have 80,000 bytes. If a log
and the one that holds its digest are both unreadable, its whole range fails. The commit path's CPU time was not measured separately.

The stored filter keeps 0.1.0's field, filled with a filter that passes everything. A 0.1.0 node then fails the whole range, and needs
no format feature to stay safe.

## Making it reversible

| Option | Outcome |
|---|---|
| Fail the takeover until the log reads | One lost log stops the namespace |
| Keep the log in the manifest, and do not flush | Writes stop at 384 logs, after 38 s |
| Record the range, and restore it later | After a merge, the order of versions under overlapping ranges is lost |
| One run for each unreadable log | A few seconds of wrong 404s create a hundred runs, which stops writes |
| One provisional run from the first to the last unreadable log, which keeps naming them all (chosen) | It can always be built again from the logs. Runs on each side keep merging |

The activation builds that run before it serves, which removed all damage handling from the memtables. At first only a background task
rebuilt it, and the first reads after a restart on a healthy store still got `CORRUPT`. Now the activation also tries for 500 ms.

After six hours of failed reads the run is released for merging, so that erasure continues, but only if one log with a known digest is
missing: that range can still be withdrawn exactly. Any other provisional run waits for its logs or for `repair --drop-damaged`.

With three logs of 50 keys over 10,000 older ones, and every download of them damaged in the same bit:

| | `CORRUPT` during the fault | Afterwards |
|---|---|---|
| 0.1.0 | 9,913 | 9,913; none after this release's `repair --apply` |
| Now | 150 | None |

## Restoring what 0.1.0 recorded

Two things were not as expected. 0.1.0 listed the ranges of one flush oldest first, against its own format description, so the order
comes from the batch numbers in the IDs. And its `repair --trust-logs` recorded keys under the IDs of intact logs, with nothing to tell
them from damage. Replay recorded whole blocks, so a log is restored only if all its ranges end at block limits. A log of one record
passes that test in both cases; restoring it applies a write that was acknowledged or indeterminate. New records carry `is_uncertain`.
The test also passes a log that was unreadable during such a repair, whose range may have absorbed another log's keys. So only `repair`
restores ranges without a filter; the owner withdraws the others by itself.

A wrapped older version is known to precede only the newest range over it. If an older log also holds that key, either could be
current, and the key stays an error.
