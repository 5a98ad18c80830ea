# After a lossy repair, compaction discarded every intact `DEL` entry

- ID: test-tools-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `new_floor_discards_no_entry_within_the_retention` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

An import with `--accept-lost-deletes` restored all deleted keys of the namespace, although only one unrelated log was lost.

## Cause

The repair raises the ledger's floor to the present, and compaction dropped the entries below the floor.

## Fix

An entry is dropped only once it is also older than `ledger_retention` and than the erased time.

## Cost

None
