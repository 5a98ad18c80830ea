# MinIO 2025-01-20 can ignore the condition of a PUT

- ID: commit-2
- State: partly fixed
- Found by: an independent model tester of the write path
- Test: `erasure_sends_no_fence_for_a_stored_table` and the expected failure `former_owner_acknowledges_nothing_if_the_store_ignores_a_condition` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`

## Symptom

When one of MinIO's disk reads failed, erasure's empty create-only PUT destroyed a live table, and a replaced owner acknowledged a `DEL` that was lost.

## Cause

That release skips `If-Match` and `If-None-Match` if it cannot read the object's metadata. Erasure sent its fence also for objects that a manifest named.

## Fix

A fence is sent only after a HEAD request finds the object absent. The manual lists the release as unsafe.

The lost `DEL` remains: the conditional PUT is the commit point. Detecting an ignored condition needs a read of the other manifest object after every swap, and by then the swap has overwritten the successor's manifest. That was not implemented. `init` cannot provoke the fault, and no later release was available to test.

## Cost

One HEAD request for each unresolved upload in an erasure cycle.
