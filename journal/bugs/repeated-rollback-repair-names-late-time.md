# A repeated `repair --accept-rollback` named the time of the first repair

- ID: 0.3/tools2-4
- State: fixed
- Found by: an independent model tester
- Test: `accepted_rollback_names_a_time_before_the_lost_deletes` in `crates/tierkv-admin/tests/admin/repeated_repairs.rs`

## Symptom

After a killed repair, its repeat said to repeat the deletes since a moment ago. An operator who followed that left every key that the copy had revived.

## Cause

The time came from the manifest's clock, which the first repair had raised.

## Fix

The repaired manifest records the time with its epoch. A repair in that epoch names the earlier of both times.

## Cost

An optional field of the manifest, which 0.3.0 ignores and drops.
