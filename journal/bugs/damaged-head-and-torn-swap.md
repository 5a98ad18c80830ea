# A damaged head and one torn upload lost a namespace whose owner kept running

- ID: 0.3/heads-1
- State: fixed
- Found by: an independent model tester of manifest heads
- Test: `owner_repeats_a_torn_swap_beside_a_damaged_head`, `idle_owner_replaces_lost_manifest_objects` and `former_owner_leaves_the_lost_manifests_of_its_successor` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`; the model `lost heads`

## Symptom

A bit of the head flipped, or the head was overwritten, and the next swap was torn. The owner never stored a manifest again. After its stop, both objects were lost, and with them all keys of the namespace.

## Cause

A retry took the ETag of the torn object only from a successful read of the head, which needs an intact manifest. The periodic check replaced only corrupt objects, and no void or missing ones.

## Fix

Rule M6. If the head is unreadable, the writer reads the target, and then the ETag of the parent. A flipped bit keeps that ETag, so the manifest in RAM completes the snapshot. A missing target is created.

If the parent's ETag is gone too, a former owner would see the same after its successor's manifests were damaged. So an owner first needs a later round of its witnesses and a read of its registration.
The model shows that each is needed, and that neither suffices in a release or a handover. A stream's leader writes only a seal, and its members detach.

The periodic check now also replaces void and missing objects.

## Cost

Further requests, only after damage. If both objects are lost and the owner exits first, lacks its witnesses or is releasing the namespace, only `repair` can decide.
