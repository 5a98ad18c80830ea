# The scrubber skipped the segments of a briefly unreadable run index for a day

- ID: erasure-5
- State: fixed
- Found by: a model developer's review
- Test: `scrubber_soon_returns_to_the_segments_of_a_run_index_that_was_unreadable` in `crates/tierkv-engine/tests/engine/unreadable_tables.rs`

## Symptom

A lost segment was not found until the next pass, by which time the cache may no longer hold its rows.

## Cause

A pass that could not list some segments counted as complete.

## Fix

The next pass starts within 10 minutes, as after any skipped object.

## Cost

While both copies of a run index fail, passes repeat sooner, within the scrubber's rate limit.
