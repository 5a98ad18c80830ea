# A former owner served a deleted key after its last manifest was put back

- ID: f-cluster-1
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `store_confirms_no_read_of_a_former_owner_whose_manifest_was_put_back` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`

## Symptom

An owner was cut off and replaced, and a key was deleted. Its last manifest was then put back from outside. When it regained only the store, it served the key.

## Cause

A confirmation through the store compared only the ETag of the object that holds the owner's own manifest.

## Fix

It also checks the other object, which a successor's first commit replaces. Anything later than a claim there leads to a swap, which fences the owner.

## Cost

A confirmation through the store sends two HEAD requests at once, instead of one.
