# A long key that was deleted and created again was `CORRUPT` after a crash, and in a backup

- ID: 0.3/values-1
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/recreated_keys.rs`, `crates/tierkv-admin/tests/admin/lost_edits.rs`, and the tests in `crates/tierkv-format/src/edit/tombstone_base.rs`

## Symptom

After `HSET`, `DEL` and `HSET` of a key of 242 bytes or more, a successor answered `CORRUPT`. The same held for collections. `export` failed, `backup` replaced its intact copy by a `Damaged` record, and `verify` reported nothing. Once that record was in a table, `SCAN` and `export` omitted the key without an error.

## Cause

Any record above 256 bytes could be the base of an edit, also a tombstone with a long key. An edit does not name the kind of its value, so no reader could replay it.

## Fix

Only a value is a base. For stored logs, a reader applies the edit to an empty hash, sorted set, set and list, and accepts it if exactly one result has the logged length. The true kind always has that length, so the result is exact. Crafted members can fit two kinds; that key stays `CORRUPT`.

A backup of 0.3.0, and a cluster promoted from it, hold `Damaged` records with all edits since the tombstone. Logs, lookups, scans and compaction resolve these, unless a damaged range may supersede them.

An owner of 0.2.0 or 0.3.0 that failed to replay kept only the newest edit, and flushed that. Its base is unknown, and taking it as empty could serve part of a value. So the edit counts only if it parses as one kind of the five, removes no member, and has the logged length on an empty value: whatever remained of a base would make it longer. That recovers a key with one write since its creation, unless its bytes are ambiguous, as those of a short sorted set often are. Three of the four in the compatibility bucket are recovered. Any other stays `CORRUPT` until it is overwritten or erased. A scan fails at it, `verify` reports its object and slot, and a backup pass refuses its namespace.

## Cost

`verify` and `backup` decode each table that they download, and `verify` reads each unflushed log twice. A write after a delete logs the whole new value.
