# Running owners committed on an old copy of the bucket, and then refused the current one

- ID: 0.3/core2-1, 0.3/N49
- State: fixed
- Found by: an independent model tester of the core
- Test: `owners_commit_nothing_on_an_old_copy_of_their_stream` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

Under running nodes, the bucket was replaced by a copy with current namespace manifests and older stream manifests. Writes were acknowledged on it. When the current bucket was put back, 6 of 6 namespaces stayed blocked as "restored from an old copy".
An earlier run had left a namespace blocked in the same way. Its data is gone, so either this or [the deleted stream logs](refused-copy-deletes-stream-logs.md) may have been its cause.

## Cause

A stream's leader took every head that it had not written for a seal, also an earlier one. Its members detached, and continued on the copy with their own manifests.

## Fix

If both objects are intact and older than its own manifest, the leader fences its members (C3). The rollback guard then refuses the copy. Beside one lost object the leader still detaches, so damage stops no owner.

## Cost

None without a rollback. A namespace whose own manifests are current in the copy cannot notice it, if it has no stream or only flushes. After such a commit, the bucket that lacks it is refused.
