# `CONFIG SET` shrank the row cache

- ID: leads-28
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `resizing_to_the_initial_limit_restores_the_initial_budget` in `crates/tierkv-node/src/memory.rs`

## Symptom

Any `CONFIG SET` or SIGHUP took a sixth from the row cache. After raising `memory_limit`, the former value could be refused.

## Cause

The new budget counted the SSD cache's write buffer twice.

## Fix

That buffer keeps its size, as it does in the running node, and counts once.

## Cost

None
