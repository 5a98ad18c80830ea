# `repair --accept-rollback` named no time

- ID: 0.3/operator-9
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `accepted_rollback_names_a_time_before_the_lost_deletes` in `crates/tierkv-admin/tests/admin/repeated_repairs.rs`

## Symptom

The manual says to repeat the deletes since the time that the command names, and it named none.

## Cause

It printed the time only if a commit stream was newer than the copy.

## Fix

It prints the time of each namespace's last commit, less the clock's possible lead.

## Cost

None.
