# `migrate` failed if the source's `timeout` closed an idle connection

- ID: g-tools-6
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `source_may_close_idle_connections` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

It exited with status 1 beside a healthy source.

## Cause

Its connections for reads, scans and checks were opened once, and can be idle for any time.

## Fix

A connection that has been idle for 500 ms is checked with `PING`. A closed one is replaced, but only by one to a process with the same `run_id`.

## Cost

One round trip after an idle period.
