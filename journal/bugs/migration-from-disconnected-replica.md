# `migrate` from a disconnected replica exited 0 with stale keys

- ID: test-tools-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `promoted_replica_stops_the_migration` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

Writes and deletes of the primary were missing.

## Cause

The source's role was never read.

## Fix

`migrate` refuses a replica as its source.
Requiring a working link was rejected, because a connected replica can lag too.

## Cost

The primary bears the reads.
