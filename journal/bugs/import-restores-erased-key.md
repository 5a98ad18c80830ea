# An import with a newer source time restored an erased key

- ID: user-trial-D1, user-trial-D4
- State: fixed
- Found by: an independent model tester of a user's jobs
- Test: `crates/tierkv/tests/process/bulk/erased_keys.rs`, `import_that_drops_over_half_of_its_rows_fails_unless_that_is_accepted` in `crates/tierkv/tests/process/bulk/deletes.rs`, and the planted bug `newer_source_passes_erase`

## Symptom

A daily refresh from a warehouse that erases later than tierkv restored the key, with status 0.
Users had a reason to pass that source time: without one, the reload of a deleted table dropped all 500,000 rows, also with status 0.

## Cause

The entry of an `ERASE` was kept forever, but applied only to older sources, as that of a `DEL` does.

## Fix

It applies to every source (L10), and an import that drops over half of its rows exits with status 1.

A row that was written after its `ERASE` must still survive an export and a restore. The export's batch and branch already prove that order (L3), so its format stays.
`--restore-erased` compares the entry with the start of the command, not with the source time. Otherwise it could not undo a mistaken `ERASE` from the last export.
At first it relied on the tracking of concurrent writes instead. `migrate` and `--replace-concurrent-writes` have none, so they also undid an `ERASE` that followed their start.

Beside owners of 0.2.0, an import restored 37 of 60 erased keys. It now refuses to start if it finds such an owner.

## Cost

If the cluster cannot verify an export's history, as after a rollback to before its last batch, such a rewritten row is dropped too. The status is then 1.
