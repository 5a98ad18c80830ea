# One SIGTERM after `node drain` made the node exit with status 1

- ID: erasure-8
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `first_signal_does_not_interrupt_a_requested_drain` in `crates/tierkv/tests/process/lifecycle.rs`

## Symptom

A service manager's stop ended the drain, with `a second signal interrupted the drain`.

## Cause

The drain request counted as the first signal.

## Fix

Only signals count.

## Cost

None
