# The rerun of a killed restore said that a bulk import is open

- ID: 0.3/restore-rerun
- State: fixed
- Found by: the simulation, after a new case had changed its random draws
- Test: `restore_replaces_another_that_is_still_beginning` in `crates/tierkv-engine/tests/engine/waiting_requests.rs`

## Symptom

A restore was killed while an owner flushed for its `RESTORE` step. An immediate rerun failed with "a bulk import is open". Nothing was changed.

## Cause

The step looked for another restore's ingest before it waited for that one's `BEGIN` to be published.

## Fix

It looks under the lock that orders those steps.

## Cost

None
