# One failing object stopped the scrubber, so a recoverable loss became permanent

- ID: leads-9
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `scrubber_passes_an_object_that_always_fails` in `crates/tierkv-engine/tests/engine/unreadable_tables.rs`

## Symptom

While one table got only 503, the loss of another was not found, and so not republished from the cache.

## Cause

The scrubber retried one step forever. An unreachable copy of a run index failed every step too.

## Fix

It passes an object after three failed attempts, and starts the next pass within 10 minutes. An unreachable run index is read from its other copy, and does not fail the steps of other objects.

## Cost

While an object keeps failing, passes repeat sooner, within the scrubber's rate limit.
