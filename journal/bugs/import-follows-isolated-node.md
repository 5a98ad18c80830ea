# `import` never followed a failover if the isolated node sorted first

- ID: bulk-16
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `owners_are_reloaded_from_another_node_than_the_failed_one` in `crates/tierkv-bulk/src/slot_owners.rs`

## Symptom

It failed after 120 s, although the other nodes took writes.

## Cause

It always reloaded the slot map from the first node that answered.

## Fix

`import`, `migrate` and `warm` reload the slot map from the nodes in rotation, and from the failed one last.

## Cost

None
