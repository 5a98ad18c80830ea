# After a clock dispute, a restore dropped keys that were deleted and written again

- ID: t-operator-11
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `deletion_during_a_dispute_gets_a_time_without_a_further_commit` and `entry_that_was_flushed_during_a_dispute_keeps_its_time_through_takeovers_and_merges` in `crates/tierkv-engine/tests/engine/ledger_times.rs`

## Symptom

The store's clock was wrong for 10 s. An export from 13 s after the correction lost 300 of 300 rewritten keys in its import, with status 0.

## Cause

A commit gets no time during a dispute, and nothing gave it one before the next commit. The time for entries that were flushed without one was never published, so each successor used its own.

## Fix

When a dispute ends, the owner gives its batches that time, and publishes it. The manifest keeps the time of the entries that were flushed without one.
Only one such time is kept. A second dispute or an unreadable log makes it later for the entries that no merge has reached.

## Cost

Two swaps for each namespace that committed during a dispute.
