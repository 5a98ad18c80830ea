# `tierkv configure` of 0.2.0 removes a stored `erase_block`

- ID: 0.3/operator-11
- State: fixed
- Found by: an independent model tester
- Test: `upgrade_restores_the_erase_block_that_an_earlier_tool_has_dropped` in `crates/tierkv-admin/tests/admin/before_upgrade.rs`

## Symptom

The upgrade's first step set `erase_block`. Before `tierkv upgrade`, the tool of 0.2.0 changed another setting, and `erase_block` silently returned to its default.

## Cause

0.2.0 drops the unknown field when it rewrites the cluster record, and no newer node has saved it.

## Fix

Before the erase blocks start, `configure --erase-block` also leaves the value in the name of an object under `upgrade/`. `upgrade` stores it again if the record has none.

## Cost

One small object for each such command.
