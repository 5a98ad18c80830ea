# Before `upgrade`, one node's `erase_block` lowered the cluster's

- ID: 0.3/operator-10
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `erase_settings_of_a_node_relax_nothing_and_wait_for_the_upgrade` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

A node with `--erase-block 1s` started on the format of 0.2.0. After the upgrade, erased keys took writes after a second. Its `--erase-prefixes` was stored too, which `configure` refuses then.

## Cause

An upgrade keeps the values that nodes use, and that exception included `erase_block`, which no node used yet.

## Fix

A node's `erase_block` never relaxes the default, and its prefixes are stored only once erase blocks are enabled.

## Cost

A shorter block needs `tierkv configure`, as the manual says.
