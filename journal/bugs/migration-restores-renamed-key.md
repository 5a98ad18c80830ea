# `migrate --resume` restored a deleted key that the source renamed away and back

- ID: g-tools-5
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `rename_in_an_older_copy_of_the_source_restores_no_followed_delete` in `crates/tierkv/tests/process/bulk/migration_guards.rs`; `mirrored_deletion_applies_to_every_other_source` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

The source had [lost a delete](migration-copies-rolled-back-source.md) that an earlier run had followed. After two `RENAME`s, the old value was copied again.

## Cause

A delete by the current source process lifted the entries of earlier ones, as if any later value were new. `rename_from` counts as a delete.

## Fix

Only `--trust-source` lifts them. A removal that replaces another source's entry writes one that applies to its own source too.

## Cost

Such a key needs `--trust-source` even if the new source process deletes it and writes a new value.
