# A jump of the monotonic clock, or a wrong 404, completed a receipt before a late upload

- ID: 0.3/core2-6
- State: fixed
- Found by: an independent model tester
- Test: `wait_for_uploads_outlasts_a_monotonic_jump_and_a_wrong_404` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

With an `erasure_deadline` of 30 s, a receipt was `complete` 40 s too early, and a killed process's late PUT then stored the value again.

## Cause

The waits for late uploads used only the monotonic clock. A process also took itself for its node's first one from its first read of the registration, although its conditional upload had then found a record.

## Fix

A wait ends only once the validated time has advanced as far. A process is the first one only if the record that it stored has no predecessor.

## Cost

A clock dispute delays receipts until it ends.
