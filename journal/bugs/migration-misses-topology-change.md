# `migrate` missed a failover or a moved slot

- ID: bulk-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `open_or_moved_slot_stops_the_migration` in `crates/tierkv/tests/process/bulk/migration_guards.rs`; `promoted_replica_stops_the_migration` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

Keys were missing and deleted keys stayed, but the comparison exited 0.

## Cause

The source was discovered once, and only a redirect or a lost connection showed a change.

## Fix

`migrate` stops if a source node restarts, has an open or moved slot, or loses a replica.
It checks each second and after the comparison. Outside a cluster, a promotion shows on the old primary only as a lost replica, so one that precedes the start cannot be seen.

## Cost

A replica of a single server that only disconnects also stops the migration.
