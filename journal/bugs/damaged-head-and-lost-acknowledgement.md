# A flipped bit in the head and one lost acknowledgement stopped writes for good

- ID: 0.3/heads-4
- State: fixed
- Found by: an independent model tester of manifest heads
- Test: `owner_resolves_a_lost_acknowledgement_beside_a_damaged_head` and `owner_creates_the_missing_target_of_its_swap` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`

## Symptom

Every write of the namespace, or of all namespaces of a stream, got `INDETERMINATE` until all nodes were stopped for `repair --accept-lost-writes`.

## Cause

A swap without a conclusive reply was resolved only if both manifest objects were readable.

## Fix

The same as for [a torn swap](damaged-head-and-torn-swap.md). The writer finds its own nonce in the target, and the parent's unchanged ETag shows that no successor has activated. The next swap replaces the corrupt object.

## Cost

Two further requests, only after damage.
