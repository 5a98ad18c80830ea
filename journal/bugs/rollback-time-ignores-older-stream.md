# `repair --accept-rollback` named a time that was too late if the streams were copied first

- ID: 0.3/tools2-10
- State: fixed
- Found by: an independent model tester
- Test: `accepted_rollback_names_a_time_before_an_older_stream` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

Deletes up to 6 s before the named time were lost too, so an operator who followed the plan left their keys revived.

## Cause

The time was the clock of the namespace's manifest, which can be later than the last batch of an older copy of its stream.

## Fix

With an open attachment, the plan names the earlier of both times.

## Cost

More deletes must be repeated.
