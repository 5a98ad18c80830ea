# `tierkv configure` of 0.2.0 removes a stored `erase_block`

- ID: 0.3/operator-11
- State: open
- Found by: an independent model tester
- Test: none, because it needs a binary of 0.2.0

## Symptom

The upgrade's first step set `erase_block`. Before `tierkv upgrade`, the tool of 0.2.0 changed another setting, and `erase_block` silently returned to its default.

## Cause

0.2.0 drops the unknown field when it rewrites the cluster record, and no newer node has saved it.

## Fix

Not tried. Check the settings with `tierkv configure` after the upgrade.
