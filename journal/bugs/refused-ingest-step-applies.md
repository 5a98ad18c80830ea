# An ingest step applied after it got `UNAVAILABLE`

- ID: test-core-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `started_step_is_indeterminate_and_expired_step_is_refused` in `crates/tierkv-server/tests/server/ingest.rs`

## Symptom

After an outage, a refused BEGIN blocked the next job.

## Cause

A timeout was reported as not applied, and steps passed no write gate.

## Fix

A step of `TIERKV INGEST` without a result gets `INDETERMINATE`, and one that waited past `write_timeout` does not start.

## Cost

An earlier importer does not retry the new code.
