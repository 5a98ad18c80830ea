# Reads got `CORRUPT` in the churn scenario, although no object was damaged

- ID: churn-2
- State: partly fixed
- Found by: the churn scenario on three nodes
- Test: `churn_with_crashes_loses_no_segment` in `crates/tierkv/tests/check.rs`, which shows it only in some runs

## Symptom

With replica reads, 12 and 8 reads got `CORRUPT` in two of six runs. No node logged damage, `verify` passed, and no answer was wrong.

## Cause

Inferred, not confirmed. A replica pins no object and logs no missing one. After its promotion, the owner's reads could join a load that the replica had begun, and so share its 404 once the table was collected.
A directed test with a table that the former owner had deleted did not reproduce it: a promotion onto a different tree already separates the loads. So only the new owner's own compaction can cause it this way.

## Fix

An owner shares no load with a replica. Ten runs of 120 s at 1,500 reads/s then had no such reply; one of four had before.
