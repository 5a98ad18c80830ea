# Erasures that a repair dropped before `upgrade` got no block

- ID: 0.3/tools-7
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `erasure_that_a_repair_drops_before_the_upgrade_blocks_after_it` and `upgrade_is_refused_although_an_earlier_owner_has_dropped_the_lost_ranges` in `crates/tierkv-admin/tests/admin/before_upgrade.rs`

## Symptom

In the format of 0.2.0, `repair --drop-damaged` dropped a log of erasures without a warning. After `upgrade`, all those keys took writes.

## Cause

The repair recorded lost erasures only if erase blocks were enabled, although earlier entries block from the upgrade on.

## Fix

It records them in every format with a ledger (B7), and the plan says so.
A node of 0.2.0 drops that record from the manifest, so the repair also leaves an object under `upgrade/`, which `upgrade` reads. A repair by the tool of 0.2.0 leaves neither.

## Cost

`upgrade` [is refused](upgrade-beside-damage-stops-writes.md) until `erase_block` has passed or `--end-erase-blocks`.
