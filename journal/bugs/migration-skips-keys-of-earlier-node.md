# `migrate` skipped all keys of a node of an earlier release

- ID: test-endpoint-5
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `node_without_import_mirror_stops_the_migration` in `crates/tierkv/tests/process/bulk/migration_earlier_nodes.rs`

## Symptom

It counted them as unsupported, and kept following. No release had this bug.

## Cause

The node's syntax error for `MIRROR` counted as a bad row.

## Fix

`migrate` stops if a node does not support `IMPORT MIRROR`.

## Cost

None
