# After a restore in place, a paused peer made restarted nodes discard their rollback guards

- ID: 0.3/guard-check-4
- State: fixed
- Found by: an independent model tester
- Test: `older_peer_does_not_discard_the_guard_after_a_restore_in_place` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; the model `copy tests`

## Symptom

One of three nodes was paused or partitioned. The bucket was copied, and the other two restarted, deleted 40 keys and stopped.
After a restore in place, they discarded their guards, and served all 40 keys. 0.3.0 does so too.

## Cause

[The check for a copy](rollback-guard-shared-with-copy.md) assumed that a peer which has run for longer has seen every manifest. So did its model.
The restored registrations were older than the last processes, as after a test on a copy, and the peer answered the challenge.

## Fix

A node discards its commits only if its cache directory is known to have served another location (T5). In the model, peers can now miss a delete.

## Cost

A directory that has served a test copy at an equal location, or on 0.3.0, which saves no location, stops the original's owners even if they have kept running. Empty it after a test.
[A restore under another endpoint name](old-copy-at-another-location-is-served.md) still counts as another location.
