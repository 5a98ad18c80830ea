# `--accept-rollback` on a live copy undid writes from before the copy

- ID: leads-10
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `copy_that_spans_a_flush_keeps_the_writes_from_before_it` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

Keys that were erased before the copy returned, although the copy had their logs.

## Cause

If the stream's manifest was copied after a flush and the namespace's before it, the repair used no batch of the stream.

## Fix

The repair lists the stream's logs, and takes every batch that continues the namespace's manifest. A slow copy can lack some of them, so the plan also prints the time from which deletes must be repeated.

## Cost

Such a repair downloads all logs of the stream.
