# Migrating from a live Redis or Valkey

## Problem

The only way in was an import of source files, with deletes and updates replayed by the application. Counters have no source files.

## How to follow the source

The first three options were argued, not built.

| Option | Why not |
|---|---|
| Act as a replica: parse an RDB file, then replay the command stream | Managed services refuse `PSYNC`. The RDB format differs between Redis and Valkey, and by version. A replayed `INCR` must apply exactly once, and a replayed `HSET` would rebuild part of an erased row |
| An existing tool such as RedisShake | It writes plain commands, which the deletion ledger does not filter |
| Keyspace notifications | They need `CONFIG SET` on the source. They now supply only [the cause of a removal](bugs/migration-records-false-deletes.md) |
| **`CLIENT TRACKING ... BCAST`, and a new read of each changed key** | Chosen |

Each change costs a read and an import of the whole row, so a wide hash that changes often is expensive. In return the tool keeps no state:
`--resume` copies everything again, and removes the keys that the source lacks. Repeated changes of a key within one round cost one copy.
A removal is an `IMPORT` without fields, whose ledger entry does not apply to its own source, so a key that the source deletes and writes again is copied.

## What was wrong in the first design

- The search for stale keys ran before the copy, while nobody read the subscription. A busy source would have closed it.
- Running that search beside the copy lets two threads write one key, so a removal could follow a newer value. The search now only
  names keys, and the thread of their source node reads and writes them.
- `IMPORT` skips an expired row. A key whose TTL ended during a failover kept its previous, permanent copy: 29 of 40,000 keys in a fault run.
  A row with a TTL below a day is now preceded by a removal.

## Sources of `import`

Standard input and S3 objects are copied to a local directory first, because an import verifies all input before it writes, and Parquet needs
random access. Each range and listing is read until two replies agree. That doubles the download, but a foreign object may have no checksum,
and under SSE-KMS or after a multipart upload its ETag is no MD5.

## Measured

One run on an idle 8-core virtual machine, from one Valkey into `tierkv dev`: 2 million strings of 256 bytes took 35 s. After a million further `SET`s at 51,000/s,
the last changes were copied 0.7 s after the writer ended. Comparing the 2.8 million keys took 49 s, and all were equal.

An independent check found three faults in the first version: an older copy stayed if a TTL ended between the read and the import, a hash that became a string stopped the tool,
and `--resume` from an empty source removed every key.

## Which removals count as deletes

- A removal of unknown cause counts as a delete: a key that `--resume` removes, or that expires before its shortened TTL is copied. An `HDEL` counts for the whole key if the copy loses none of its fields, or if a field of the hash expires at about the same time.
  So does the removal of a member from a collection that is also trimmed, and any command that empties a collection.
- Without the source's events, expired keys count as deleted, and a key that is deleted and at once written again does not.

[The bug report](bugs/migration-records-false-deletes.md) has the reasons.
