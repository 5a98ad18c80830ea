# `node forget` skipped its wait if the manifests were unreadable

- ID: 0.3/core2-2
- State: fixed
- Found by: an independent model tester
- Test: `forget_refuses_while_a_head_is_unreadable` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

A torn registration omitted a cut-off owner. While downloads of the manifests were corrupt, `node forget` exited 0 at once, and that owner then returned a deleted key.

## Cause

The search for omitted processes took an unusable head for one that names nobody.

## Fix

The command refuses unless it has read every head (V6).

## Cost

Beside a lost manifest, `node forget` needs `--exited`, [also for a node that stopped cleanly](forget-refuses-beside-lost-manifest.md).
