# Two lost segments over one range were never recorded, and compaction kept failing

- ID: leads-17
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `overlapping_lost_segments_are_recorded_in_their_own_runs_and_withdrawn` in `crates/tierkv-tree/tests/tree/recovery.rs`

## Symptom

After 31 hours, no damage was recorded.

## Cause

A merge refuses to record overlapping ranges in one run, because they could not be withdrawn. It then started the confirmation again, without end.

## Fix

Confirmed damage that a merge cannot pass is recorded in its own run. Runs with overlapping ranges are not merged, so each range can still be withdrawn.

## Cost

None
