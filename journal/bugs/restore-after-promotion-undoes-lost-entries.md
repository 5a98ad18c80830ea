# After a promotion, a restore undid trims and TTLs, and deleted moved values

- ID: 0.3/tools2-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `restore_after_a_promotion_undoes_no_trim_or_move_of_a_journaled_row` in `tests/simulation/tests/simulation/backups/lost_writes.rs`

## Symptom

A sorted set was trimmed after the last pass, and then lost a member. The promoted cluster had both changes, but a restore undid the trim. It also revived an expired field, and deleted the only copy of a value that had been renamed after the deletion of the snapshot.

## Cause

The journal has whole rows, but only the restore entries of the transactions that deleted. The copy still listed a snapshot that the source had deleted.

## Fix

Beside a snapshot, a promotion gives each journaled key the entries of a large trim and of a move (Z6). Without the ledger key, it raises the floor batch above the snapshots instead.

## Cost

A restore leaves the keys that had a delete after the last pass, if it would change them, and exits 1. Each takes up to three more ledger entries.
