# `tierkv dev` deleted unrelated directories named `node-NUMBER`

- ID: operator-11
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `directory_that_no_node_has_used_is_kept` in `crates/tierkv/tests/process/dev.rs`

## Symptom

The user's files were gone, without a message.

## Cause

It also removed the directory of an unknown node.

## Fix

`tierkv dev` removes only the directories of registered nodes.

## Cost

None
