# The exact restore of a new export exited with status 1 after an upgrade

- ID: q-tools-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `only_a_drop_in_a_namespace_with_unverified_history_fails_the_import` in `crates/tierkv/tests/process/bulk/exports.rs`

## Symptom

One namespace had taken no write since the upgrade from 0d1a70d. After an export and an `ERASE` in another namespace, the import reported that the dropped row may have been written again. The data was right.

## Cause

The idle namespace's last batch has no branch ID, so its history cannot be verified. The importer kept one flag for all namespaces.

## Fix

Only a row or field that is dropped in such a namespace counts as uncertain.

## Cost

None. A drop in the idle namespace itself still makes the status 1, because the importer cannot tell whether its delete preceded the export.
