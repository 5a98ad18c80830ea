# A former owner could acknowledge a write after a claim and its activation were both lost

- ID: 0.3/lost-heads-model-1
- State: fixed
- Found by: the model `lost heads`; not seen on real processes
- Test: `two_swaps_over_void_objects_do_not_replace_the_witnesses` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`; `VoidSwapsConfirm` in that model, which no longer excludes this order

## Symptom

A successor's claim is overwritten between its check and the activation, and then the activation is too. The former owner reaches no witness, replaces both void objects, and acknowledges a write that the successor lacks.

## Cause

Without its witnesses, an owner takes a second swap as proof that nobody has taken over (M4). A swap over a void object proves that only if the object was the owner's own torn upload, which it cannot tell.

## Fix

If both swaps replaced void objects, the owner also needs its witnesses and its registration, as in M6. Otherwise it is fenced, and the write is indeterminate.

The model rejected the first attempt, [the activation's copy](overwritten-activation-leaves-owner-unrevoked.md) alone: its retry replaced the former owner's first swap.

## Cost

An owner that lacks its witnesses while two consecutive swaps are torn claims its namespace again, which takes a second.
