# Without a clean cutover, the migration floor covered only the first hidden delete

- ID: z-tools-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `killed_migration_refuses_imports_until_an_abort_or_a_cutover_raises_the_floor` and `abort_raises_the_floor_above_a_copy_that_precedes_a_queued_row` in `crates/tierkv/tests/process/bulk/migration_floor.rs`; `MigrationRowBeforePublishedMark`, `IgnoreOpenMigration`, `AbortKeepsFloor` and `MigrationRowAfterAbort` in `tests/model/src/ledger.rs`

## Symptom

A key expired in the source. Later a copy was taken, and another key was deleted with `EXPIRE key 0`. If `migrate` then failed, was killed or was still running, an import of that copy restored the key with status 0.

## Cause

[The floor](migration-records-false-deletes.md) rose only after the first ambiguous event and at a clean cutover.

## Fix

Each manifest lists the run before its first row, and refuses other imports until a cutover or an abort removes it and raises the floor (L5).
Rows name their run, so a process that was only paused applies none after an abort or a `--resume`.

| Earlier option | Result |
|---|---|
| Defer each ambiguous key until a raise | It [lost ledger entries](migration-defers-reads-of-deleted-keys.md) without any fault |
| Raise the floor before and after each ambiguous row, at a limited rate (0.2.0) | A kill left the last 5 s and all later deletes uncovered. With about 2,000 expiries/s, the PUTs/s rose from 25 to 47 with 9 namespaces, and from 36 to 197 with 480 (one run each of debug builds at S3's latency) |
| A floor ahead of the clock | Not built. It lengthens the cutover, and still ends soon after a kill |

## Cost

Four swaps for each namespace and run. `migrate` needs `tierkv upgrade`. An import beside it needs `--accept-lost-deletes`, also of other keys, and a killed run needs `--resume` or `--abort`.
