# After an overwritten head, a former owner kept returning a deleted key

- ID: 0.3/core-1
- State: fixed
- Found by: an independent model tester of the core
- Test: `former_witnesses_count_until_both_objects_name_the_new_ones` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`; `WitnessesInOneManifest` in the model `lost heads`

## Symptom

An owner replaced a restarted witness. Before its next swap, it and that witness were cut off from the store and the third node, and the head was overwritten. The third node took over and deleted a key, which the former owner still returned.

## Cause

The owner stopped asking its former witnesses after one swap. The other object still named them, so the successor revoked a set that the owner no longer used.

## Fix

A change of witnesses is written to both objects, and until then a confirmation needs both sets (R2).

The further swaps changed the random numbers of `reads_of_a_slow_reader_succeed_after_a_failover`, which then failed: a fenced owner claimed again after 1 to 2 s, depending on its backoff. It now retries when its delay of 1 s ends.

## Cost

The second swap follows at once instead of a second later, and the change takes that one swap longer.
