# `upgrade` beside damage stopped blind writes

- ID: 0.3/operator-4
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `upgrade_is_refused_beside_a_lost_table` in `crates/tierkv-admin/tests/admin/before_upgrade.rs`

## Symptom

With one lost table segment, every `SET` in its range succeeded before `upgrade`, and got `CORRUPT` after it.

## Cause

The lost range may hold an `ERASE`, so erase blocks must refuse those writes. `upgrade` enabled them without a check, and cannot be undone.

## Fix

Before it starts the erase blocks, `upgrade` refuses recorded damage and tables that a listing omits.
At first it accepted the ranges that the requested repair had dropped, so 274 of 500 new keys were still refused (0.3/cluster-check-3). It now refuses those too, until `erase_block` has passed or `repair --end-erase-blocks`. Test: `upgrade_is_refused_until_the_blocks_of_dropped_erasures_end`.

## Cost

One listing of the cluster. Corrupt content that no node has recorded is found only by `verify`.
