# An export of a backup older than `ledger_retention`, at the cluster's own URL, restored deleted keys

- ID: test-damage-3
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `recent_export_of_a_batch_older_than_the_retention_restores_nothing` and `recent_export_of_a_batch_before_a_new_floor_restores_nothing` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

Keys whose `DEL` entries had passed the retention returned, with status 0. So did keys whose entries a repair had lost.

## Cause

The floor was compared with the time of the export, and nothing compared its batch with the dropped entries.

## Fix

The manifest holds a floor batch: the highest batch of an entry that compaction has dropped, or the last batch before a new floor. Both kinds of import refuse an export that ends before it.
Earlier releases drop the field. The next owner then takes the namespace's last batch, unless the floor has never risen.

## Cost

If a cluster's floor has ever risen, an export from before the upgrade to this release can need `--accept-lost-deletes`. A bulk import finds out only when it reaches the namespace.
