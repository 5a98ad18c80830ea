# An export of a backup at the cluster's own URL restored erased keys

- ID: test-restore-4
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `export_of_a_backup_at_the_same_location_restores_nothing_deleted` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

The check of the location passed, and erased keys returned.

## Cause

A URL does not identify a server across networks.

## Fix

An export names each namespace's last batch, and every later delete applies to it, whatever its time.
A copy at the same URL that has taken writes of its own has other batch numbers, and [is not covered](export-of-diverged-copy.md).

## Cost

The option `BATCH` of `IMPORT`.
