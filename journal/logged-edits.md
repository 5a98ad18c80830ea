# Edits in the log

## Problem

A partial update logged its whole row: 1.5 KB for 64 bytes of new values in a hash of 60 fields, and 275 KB in each batch for one of 10,000.

## Options

| Option | Replay | Cost |
|---|---|---|
| Log every change as an edit | Needs each base from the tables, so a takeover has unresolved rows, and its first flush reads up to one block for each. Compaction must keep expired bases | Smallest log |
| Log a row whole once after each flush, then edits | Needs only the logs, and no clock | One whole row for each flush interval |

We chose the second, as PostgreSQL does for pages. The flush and about three compactions write that row whole anyway, so by calculation its one logged
copy adds a quarter at worst. Rows that are edited only once between flushes gain nothing. The first option was not built.

The `edits` model has 67,418 states, and a counterexample for each removed rule. One rule was not obvious: a flush cannot cut at the
published batch, because an edit that is already uploading may depend on a log before it. The cut moves to the last sent edit, and a batch
decides between edit and whole row only when it is sent. Deciding at evaluation would make a flush wait for the whole queue, which waits for that flush.

A takeover that cannot read one log now puts all logs into the provisional run, because it cannot know which ones hold bases of the missing edits.

## Measurements

CPU of all server threads for one pipelined `HSET` of one field of 10,000, in µs: three runs of 100,000 or 200,000 commands for each system, not alternating, on
an 8-core VM. The first two rows ran beside two small clusters. Most runs are shorter than a flush interval, so they omit most of the flush and compaction.

| Load | tierkv | Valkey |
|---|---|---|
| One hash, values of one length | 4.6, 5.0, 5.5 | 1.4, 1.5, 1.7 |
| One hash, values of 8-17 bytes | 4.2, 5.0, 5.3 | 1.7, 1.9, 2.1 |
| 100 hashes, values of 8-17 bytes | 4.5, 6.4, 16.8 (just after their load) | 1.8, 2.0, 2.4 |

The first edit of a row in each batch copied the row, so a wide hash with one edit for each commit cost far more than this. [Shared pages](collections.md#hashes) removed that copy.
