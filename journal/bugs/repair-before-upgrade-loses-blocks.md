# Erasures that a repair dropped before `upgrade` got no block

- ID: 0.3/tools-7
- State: partly fixed
- Found by: an independent model tester of 0.3.0
- Test: `erasure_that_a_repair_drops_before_the_upgrade_blocks_after_it` in `crates/tierkv-admin/tests/admin/before_upgrade.rs`

## Symptom

In the format of 0.2.0, `repair --drop-damaged` dropped a log of erasures without a warning. After `upgrade`, all those keys took writes.

## Cause

The repair recorded lost erasures only if erase blocks were enabled, although earlier entries block from the upgrade on.

## Fix

It records them in every format with a ledger (B7), and the plan says so.
If a node of 0.2.0 serves between the repair and `upgrade`, it drops that record, and the erased keys still take writes. No test has this case, which needs that release's binary.

## Cost

`upgrade` [is refused](upgrade-beside-damage-stops-writes.md) until `erase_block` has passed or `--end-erase-blocks`.
