# A delete counted as up to 24 s later, so a restore dropped live keys

- ID: bulk-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `deletion_keeps_its_time_through_many_unflushed_commits` in `crates/tierkv-engine/tests/engine/ledger_times.rs`

## Symptom

Keys that were deleted and written again 10 s before an export were missing after its restore.

## Cause

The owner kept 1,024 commit times, but more commits can be unflushed.

## Fix

An owner keeps the time of each commit until its batch is flushed.

## Cost

16 bytes for each further unflushed commit.
