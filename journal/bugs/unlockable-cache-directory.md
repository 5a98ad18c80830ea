# A node that could not lock its cache directory saved no rollback guard, and blocked erasure and moves

- ID: K17
- State: fixed
- Found by: the project's own review, and reproduced by an independent model tester
- Test: `directory_that_cannot_be_locked_does_not_open` in `crates/tierkv-cache/src/disk/tests.rs`

## Symptom

After one failed lock at its start, a node later served a deleted key from a restored bucket. Erasure stayed pending, and moves to it stalled.

## Cause

The node ran without its directory until its next restart. A failed read of the guard also counted as an empty guard.

## Fix

Either failure stops the start, and the mode without a directory is removed. Locking it later was rejected, because the node would serve without the guard meanwhile. The simulation no longer restarts such nodes before its checks.

## Cost

A node with a dead disk starts only with another `cache_dir`.
