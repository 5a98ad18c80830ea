# The role `write` made an admin's snapshot unrestorable

- ID: 0.3/stress-12
- State: fixed
- Found by: an independent model tester of limits and access rules
- Test: `role_write_can_neither_void_a_snapshot_nor_abort_a_restore` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

After a snapshot, a user with the role `write` sent `TIERKV INGEST RAISEFLOOR`, and the restore was refused. That role could also abort an admin's restore.

## Cause

The steps of a migration and `ABORT` needed only `write`, whatever they ended.

## Fix

Aborting a restore needs `admin`. Beside a snapshot, so do `RAISEFLOOR` and the opening of a migration, and the end of a run that is not open raises no floor.
An open migration may still be ended by its user, because the snapshots that are taken meanwhile cannot be restored anyway.

## Cost

In a cluster with a snapshot, `tierkv migrate` needs an admin.
