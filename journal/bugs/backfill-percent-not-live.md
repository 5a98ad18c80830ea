# `backfill_percent` could not be changed live

- ID: server-10
- State: fixed
- Found by: an independent model tester of the server
- Test: `config_set_changes_timeouts_intervals_and_limits` in `crates/tierkv/tests/process/reload.rs`

## Symptom

`CONFIG SET` and SIGHUP asked for a restart.

## Cause

It was missing from the list of live settings.

## Fix

It is listed.

## Cost

None
