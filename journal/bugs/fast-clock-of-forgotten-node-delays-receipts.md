# A forgotten node that had once started with a fast clock kept receipts pending

- ID: 0.3/cluster-8
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `erasure_waits_for_the_late_uploads_of_a_forgotten_node_whatever_the_clocks_show` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

A node started with a clock that was a day fast, and was later forgotten. Receipts stayed `pending`, and `tierkv status` named no cause.

## Cause

A generation never decreases, so it stayed a day ahead, and the wait for late uploads counted from it.

## Fix

The same as for [a slow clock](slow-clock-of-forget-completes-receipt.md).

## Cost

None
