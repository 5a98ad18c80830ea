# Damage to both records of an `ERASE` refuses writes, and its repair ends the block

- State: fixed
- Found by: a test on real processes
- Test: `crates/tierkv-admin/tests/admin/erase_blocks.rs`

## Symptom

After the loss of a run's first segment, in a namespace with erased keys, 400 of 400 `SET`s in its range got `CORRUPT`. Release 0.2.0 accepted them.
After one flipped bit in that segment and `repair --drop-damaged`, 9 of 200 erased keys were writable.

## Cause

That segment holds the erase index and the ledger entries of its own range. Without both, nothing shows which of those keys were erased. A log also holds both records.

## Fix

A run now gives its erase index segments of its own (B4), at one more PUT for each flush or merge that has an `ERASE`.

A log still holds both records, and two objects can be lost. The repair then lists its dropped ranges in the manifest, and their keys count as erased at the repair (B7).
A log's digest limits that to the keys that it erased. The reply is `CORRUPT`, because clients treat `ERASED` as final, and without a filter most such keys were never erased.
Keeping the ranges as damage in the tree was not built: recorded damage stops erasure and the collection of orphans.
