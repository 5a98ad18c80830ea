# After a restore, `ERASURE` said `complete` while the bytes existed

- ID: operator-6
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `erasure_waits_for_streams_that_are_newer_than_the_copy` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

Values stayed in the logs of streams that were newer than the copy, and in the cache of a stopped node that had joined after it.

## Cause

Erasure waits only for the streams that the manifest names, and for the nodes that are registered.

## Fix

`--accept-rollback`, and the recreation of a namespace, add an ended attachment for every stream that still holds data. Erasure then collects those streams by its usual rule. Deleting them in `repair` was rejected: with `--namespace` it has not read every manifest.

The restore procedure now keeps `nodes/`. If a restore deletes a registration nevertheless, the bucket has no evidence of that node.

## Cost

None
