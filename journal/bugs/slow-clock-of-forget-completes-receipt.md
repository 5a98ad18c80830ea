# `node forget` with a slow clock completed a receipt early

- ID: 0.3/cluster-7
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `erasure_waits_for_the_late_uploads_of_a_forgotten_node_whatever_the_clocks_show` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

A node was killed during an upload, and forgotten from a machine whose clock was 1 h slow. A receipt was `complete` while the late upload held the value. It needs an `erasure_deadline` below 4 h.

## Cause

The wait for a forgotten node's late uploads was the owner's wall clock minus the registration's generation, which the tool takes from its own wall clock.

## Fix

The owner counts on its own timer, from when it learned that the node is forgotten. No wall clock takes part.

## Cost

The wait starts a few seconds later, when the owner reads or receives the record.
