# After a restore, `ERASURE` said `complete` while the bytes existed

- ID: operator-6, f-tools-3, f-tools-8
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `erasure_waits_for_streams_that_are_newer_than_the_copy` in `crates/tierkv-admin/tests/admin/restored_copies.rs`, and `erasure_waits_for_a_stopped_node_whose_registration_a_restore_deleted` and `node_whose_registration_a_restore_deleted_has_a_former_cache_only_if_it_moved` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

Values stayed in the logs of streams that were newer than the copy, and in the cache of a stopped node that had joined after it.

## Cause

Erasure waits only for the streams that the manifest names, and for the nodes that are registered.

## Fix

`--accept-rollback`, and the recreation of a namespace, add an ended attachment for every stream that still holds data. Erasure then collects those streams by its usual rule. Deleting them in `repair` was rejected: with `--namespace` it has not read every manifest.

The restore procedure keeps `nodes/`. Each node also saves the IDs of its peers in its cache directory. At its start, it replaces a peer's registration by a damaged one if it is missing, or is from before that peer returned from `node forget`. Erasure then waits until the peer is forgotten, and the log names it. A saved generation is never in the future; one from a fast clock at first undid `node forget` at each restart.
At first, every peer that returned then needed `node forget --former-caches` (f-tools-3). The replacement now names the only directory that the peer was known to use, and a peer that returns with it needs nothing.
A [later fix](erasure-complete-after-lost-registrations.md) covers a first node whose directory remembers no peer.

## Cost

A node whose registration a restore has removed needs `node forget --former-caches` if it returns with an empty or another directory, or if the copy has it as forgotten.
