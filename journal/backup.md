# Backup to a second bucket

## Problem

The bucket was the only copy. A user trial of 0.2.0 could recover only from an export, which brought erased keys back in a new cluster.
The target: after the loss of the bucket, no acknowledged delete is undone, and at most two minutes of other writes are lost.

## What a pass copies

Costs are from a model of 300 TB and 60,000 writes/s of 1 KiB, at $20 per TB between regions.

| Option | Transfer | Monthly, between regions | Outcome |
|---|---|---|---|
| Deltas between barriers, and a follower that compacts the backup itself | 5 TB a day | $14,900 with storage and four followers | Designed and model-checked, not built |
| Mirror the table objects | 58 to 89 TB a day | $47,000 or more; within a region the transfer is free | **Built** |
| Copy each stream log | The same, and 400 more objects a second | | Not built: one merged log for each namespace replaces them |

The design review preferred deltas, and **they remain three times cheaper between regions**. The mirror was chosen for correctness:

- A delta needs its own case for each change without a batch. An ingest or restore commits runs below the last barrier, and a drop leaves the source's list once the source has rewritten its runs, but the backup has not. A mistake there revives a delete. The mirror copies the tree as it is.
- The backup needs no compaction, erasure cycle or owner. It is clean once it has copied the source's erasure merge and deleted the unnamed objects.
- The source needs no flush each minute, which the model put at up to 44% more compaction together with snapshots.
- Snapshots come along, a repair copies one object back, and a cutover is a last pass.

Deltas can be added later without a format change for the source, because the journal and the promotion do not depend on how a copy is made.

## What the journal holds

| Option | Result |
|---|---|
| Ledger entries and positions; promotion removes those keys and fields | No user data in the journal. But `RENAME`, `SMOVE` and `DEL` followed by `HSET` would keep only their removal, and so lose rows of any age |
| **All records of the deleting transaction** | Promotion adds them as logs, and knows no data type. A delete of one field uploads its whole row, and erasure must wait for the journal's deletion |

A deleted row is journaled even if the command did not change it. Otherwise the retry of an `INDETERMINATE` `HDEL` would be acknowledged with nothing in the backup.
A stored `ONCE` reply runs no command, so its record has a flag, and after a failover the repeat waits for a pass.

A pass deletes the journal objects that it listed before it read the source. So it downloads none of them, and needs no rule for each kind of delete.

## Measurements

[The guide](../docs/guide/backup.md#cost) has the method and the ranges. The three runs at 60,000 writes/s, each first without and then with the backup:

| Run | Time that the host withheld from the CPUs | `DEL` p50, ms | Write p99 of the load, ms | Fetch p99, ms | Highest lag |
|---|---|---|---|---|---|
| 1 | 354 s | 150, 286 | 839, 1,467 | 177, 195 | 25 s |
| 2 | 252 s | 159, 279 | 373, 1,892 | 24, 39 | 24 s |
| 3 | 23 s | 155, 260 | 313, 1,160 | 7.7, 16.1 | 24 s |

At 3,000 writes/s on three nodes, `DEL` went from 112 to 185 ms, and the load's write p99 stayed at 206 to 212 ms.
A delete pays for the wait behind the previous upload, one PUT and one GET. The rise of the load's p99 at the full rate is not explained: replies wait behind their connection's deletes,
but the second phase also has more compaction, and no run had two phases without a backup.

Each pass uploads all unflushed rows again, so it copied 1.2 to 1.4 GiB for 1.1 GiB of writes. The tree of 1.5 GB had little compaction, so this does not test the 1 GB/s that the model gives for 300 TB.

## Wrong guesses

- `Store::create` seemed usable to replace the fence: on other bytes it reports damage. But the CRC-64 of an object that ends with its own CRC-64 is a constant, so it proved the old fence equal to the new one, and a promoted backup still acknowledged the source's deletes. The simulation's first seed found it.
- A ledger entry seemed to mark every delete. An independent drill showed that the repeat of an `INDETERMINATE` `LPOP` or `SMOVE` finds nothing, adds no entry, and was acknowledged without the journal. Such commands now always journal their rows, so with a backup each poll of an empty list costs a commit.
- The journal took a transaction's ledger entries before their batch had numbered them. Every key read correctly after a promotion, so the tests passed; the drill found that such keys' receipts never completed, and that a later restore failed.
- A repair that created an object again changed nothing after rot, because the stored ETag still matched. It now overwrites and downloads it.
- A promoted bucket has used manifests and no registrations. Nodes took that for a restore that had lost `nodes/`, and kept erasure pending.
- The first version deleted every script that the source lacked, so a bucket that was being destroyed could have emptied the backup's scripts. Now only a new `lua/generation` does.
- The first benchmark showed 240 ms more for `SET` too. It wrote the keys that its earlier phase had deleted, and measured rule A8.
