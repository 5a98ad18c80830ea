# A receipt was `complete` after a repair had dropped a later delete

- ID: 0.3/operator-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `drop_of_damage_withdraws_the_erased_time` in `crates/tierkv-admin/tests/admin/erase_blocks.rs`

## Symptom

An erased key was written and deleted again, the log of that delete was lost, and `repair --drop-damaged` ran. The old receipt was `complete`, while a table, a log and a cache file held the value.

## Cause

The repair cleared the ledger's floor, but kept the erased time. The next owner delayed the receipts only after it had begun to serve, and only in the current format.

## Fix

The manifest that clears the floor also resets the erased time.

## Cost

After `--drop-damaged`, the receipts of that namespace are `pending` until its next erasure cycle ends.
