# A takeover kept waiting for a mistyped `max_clock_skew` after its correction

- ID: test-tools-13
- State: fixed
- Found by: an independent model tester of the tools
- Test: `corrected_clock_skew_ends_the_wait_of_a_takeover` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

With `500m` instead of `500ms`, a restarted cluster stayed unavailable after `configure`.

## Cause

The revocation read the setting once.

## Fix

A change of the settings restarts the revocation.

## Cost

None
