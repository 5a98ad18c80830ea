# `migrate --resume` restored followed deletes if the source had returned to an older state

- ID: test-endpoint-6, f-tools-4
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `resume_from_an_older_copy_of_the_source_restores_no_followed_delete` in `crates/tierkv/tests/process/bulk/migration_guards.rs`; `trusted_source_restores_its_own_keys_but_no_erased_one` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`; `mirrored_deletion_applies_to_every_other_source` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

After the source restarted from an older RDB file, a resumed migration copied its deleted keys again, with status 0.

## Cause

A mirror ignored all mirrored entries, also those from an earlier process of the source.

## Fix

An entry holds a digest of the source node's `run_id`, its `master_replid2`, which a promotion changes, and the database. It applies to every other source.
The dropped rows are counted before the cutover, and fail the comparison.

For a source that had lost nothing, the first fix advised a current `--source-time`, which also restored keys that were erased in the cluster. `--trust-source` ignores only mirrored entries.

## Cost

A mirrored entry has 6 more bytes. After a restart, failover or resharding that lost nothing, a key that was deleted and written again needs `--trust-source`. So it does if an earlier release followed the delete.
