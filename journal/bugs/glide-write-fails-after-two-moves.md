# A GLIDE write gets `UNAVAILABLE` if its namespace returns to a node within 5 s

- ID: y-clients-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `glide_write_succeeds_at_a_node_that_regains_its_slot_at_once` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

A node joined, and stopped 1 s after it had its slots. 3 of 4,339 writes failed, although each key had one writer.

## Cause

For GLIDE, the order check counts the direct writes of the owner's previous ownership.

## Fix

None was built. Forgetting them, [as for redis-py](order-check-outlives-ownership.md), would also let a [split pipeline](slow-split-pipeline-outlasts-order-check.md) undo its `DEL`.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
