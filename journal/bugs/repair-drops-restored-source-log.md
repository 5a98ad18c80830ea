# `repair` dropped a write whose log was intact, and `verify` named the wrong object

- ID: 0.3/operator-5
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `restored_log_is_not_dropped_because_another_source_log_is_lost` in `crates/tierkv-admin/tests/admin/source_logs.rs`

## Symptom

A log was missing at a takeover, and was put back after another log of the same provisional run was lost. `verify` and `repair` called only the intact one damaged, and `--drop-damaged` lost its write.

## Cause

A rebuild of the run needs all its source logs, but the tools read only those that it lacked.

## Fix

`verify` reads the other source logs too. `--drop-damaged` refuses while a lacking log has readable rows again, and names the log to restore. A rebuild from the readable logs alone was rejected, because the run has the only copy of the other's rows.

## Cost

The restored log's keys stay `CORRUPT` until the other log is back. If it is gone for good, the operator must delete the restored one to drop them.
