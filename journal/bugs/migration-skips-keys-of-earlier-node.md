# `migrate` skipped all keys of a node of an earlier release

- ID: test-endpoint-5
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: none, because it needs a node of an earlier release; checked with the tester's script

## Symptom

It counted them as unsupported, and kept following. No release had this bug.

## Cause

The node's syntax error for `MIRROR` counted as a bad row.

## Fix

`migrate` stops if a node does not support `IMPORT MIRROR`.

## Cost

None
