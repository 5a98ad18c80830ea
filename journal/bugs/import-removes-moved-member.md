# The import of an export removed the only copy of a moved member

- ID: 0.3/leads-17
- State: fixed while a snapshot from before the move exists; otherwise open
- Found by: an independent model tester who followed the leads of other reports
- Test: `import_of_a_snapshot_leaves_the_destinations_of_later_moves` in `crates/tierkv/tests/process/bulk/collections.rs`; for the open part, `test_known_bug_import_of_an_export_keeps_a_moved_member_without_a_snapshot` in `tests/known_bugs/test_imports.py`

## Symptom

After an export, `SMOVE` or `LMOVE` moved a member between two of its keys. The import of that export exited 0, and neither key had the member.

## Cause

The move counts as a delete from the source, and the destination's older row replaces the key.

## Fix

The import reads the restore entry of the move's destination, leaves that key, and exits 1.

That entry is written only while a snapshot exists, and discarded with the snapshots that precede it. Without one, the ledger cannot tell the destination from an overwritten key, which an import must replace.
Keeping every such entry for `ledger_retention` would block the import of each key that is refreshed by `RENAME`, with no way to override that.

## Cost

While a snapshot exists, each row of an export needs one more ledger lookup, and the destination of any later move is not imported.
