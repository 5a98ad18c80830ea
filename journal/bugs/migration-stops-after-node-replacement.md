# `migrate` stopped once all nodes had new addresses

- ID: n-tools-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `migration_finishes_after_all_nodes_are_replaced` in `crates/tierkv/tests/process/bulk/migration.rs`

## Symptom

All nodes were replaced one at a time, and the copy followed them. The next `HDEL` in the source, or else the cutover, ended `migrate` with status 1.

## Cause

Only the sender learned the new addresses. The floor's raises and the comparison used those of the start.

## Fix

The raises share the sender's map, and the cutover also tries the nodes that the senders knew.

## Cost

None. A `migrate` that sends nothing during the whole replacement learns no new address, and still exits 1.
