# The deletion ledger

## Problem

In 0.1.0, importing an export restored every key that was deleted or erased after it, and so did rerunning a backfill.
Nothing recorded a delete once compaction had dropped its tombstone, and erasure requires exactly that.

## Where entries live

| Option | Result |
|---|---|
| Keep tombstones | They hold the key, which erasure must remove |
| Separate ledger objects | A second commit path, with its own compaction, collection and repair. Not built |
| A separate family of runs | Keeps entries out of data filters and the erasure rewrite. It needs a change to the tree, and can follow, since entries have their own record kind |
| **Records at request positions** | They commit with their delete, survive FLUSHALL, and are hidden from scans without new code |

An entry has 48 bytes and one filter slot. At 600 deletes a second that is 1 TB in 400 days beside 300 TB of data, but 7% more filter
entries than 300 billion rows need (both computed). That is the argument for a separate family later.
The effect on the speed of deletes and imports is not measured yet.

ERASE has its own entry, because writes are blind: a later DEL would otherwise replace a permanent entry with one that expires.

## Fields

One record for each key, holding all its deleted fields, would make HDEL read the ledger and could grow without bound. Giving a key's
field entries one position would make a block grow without bound. Independent entries alone would cost an import one lookup for each
field, and at a false-positive rate of 1/256 a row of 50 fields would fetch a block 18% of the time. So each HDEL also writes a
summary entry for its key, and an import loads field entries only if that summary is recent. The write queue needed a second load step for it.

## The time of an entry

The log is encoded before its commit, so it can hold only the evaluation time. That is too early: in an outage, a source reads the row long
after its DEL was evaluated (`StampAtEvaluation` in the model, `ledger_stamps_before_commit` in the simulation). Rewriting each batch as it
becomes visible would copy every batch, and still stamp slightly early. Instead the owner remembers when each recent batch became
visible, and the flush writes that time.

At first a successor gave its activation time to all unflushed deletes, which seemed merely cautious. It lost data: 300 keys were
deleted, written again and exported, and after a restart the import of that export dropped all 300. Each swap now carries the times of
the unflushed commits, one for each second, at about 13 bytes each.

The first version forgot that takeovers and `repair` also turn logs into runs. Their entries had no time, so each later takeover
would have made them new again. Compaction now sets it.

## FLUSHALL

It drops every row of an older source, so the obvious recovery from a mistaken FLUSHALL imports nothing. The first remedy, a later source
time, also restored erased keys. `--undo-flushall` ignores only the FLUSHALL.

## Another cluster

A new cluster's floor is zero, so it accepted any export, with the keys that its source had erased since. The export cannot carry those deletes,
because they follow it. Reading the source's ledger at import would need that bucket and its key, and whoever has both can make a new export.
So the manifest names its cluster, and any other refuses it until the operator passes `--accept-lost-deletes`.

## The key

The cluster record's fingerprint only stops a misconfigured start. Safety rests on the fingerprint in each manifest: an owner with
another key discards the floor. So a key can be replaced while nodes run, or after its loss, without a wrong import.
