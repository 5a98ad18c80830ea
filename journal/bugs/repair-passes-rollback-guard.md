# A plain repair made a slightly outdated copy of the bucket pass the rollback guard

- ID: erasure-1
- State: fixed
- Found by: a model developer's review
- Test: `plain_repair_counts_only_the_swap_of_a_lost_manifest` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

Each repair raised the commit sequence by two, although it added no commit. A guard that remembered up to two later commits would then accept the copy without `--accept-rollback`.

## Cause

Repair wrote both manifest objects as two further swaps.

## Fix

It keeps the sequence number, or adds one for a manifest that was torn or overwritten. Only `--trust-logs`, `--accept-rollback` and the recreation of a namespace add more.

## Cost

If both manifest objects were replaced by old ones, the namespace needs `--accept-rollback` even if it is only two swaps behind.
