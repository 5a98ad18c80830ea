# `--drop-damaged` dropped intact logs that its plan did not name

- ID: operator-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `failed_read_does_not_widen_the_drop_of_a_log` in `crates/tierkv-admin/tests/admin/failed_reads.rs`

## Symptom

Wrong 404s during the apply made the keys of intact logs absent, with status 0. Wrong 404s during the planning added intact logs to the plan.

## Cause

The apply read all logs again, and dropped every damaged range. Four 404s within 130 ms counted as a loss.

## Fix

The result is [checked against the plan](plain-repair-loses-intact-run.md) before anything is dropped, and an object that the plan restores is never dropped. A plan that gives keys up is made three times, a second apart, and must not change; a missing object must be absent from a listing too.

A [probe](repair-trusts-damaged-downloads.md) detects a store that damages all of those downloads.

## Cost

Such a plan takes at least 2 s longer.
