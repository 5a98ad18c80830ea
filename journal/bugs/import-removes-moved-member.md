# The import of an export removed the only copy of a moved member

- ID: 0.3/leads-17, 0.3/import-check-5
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `import_of_a_snapshot_leaves_the_destinations_of_later_moves` and `import_replaces_the_destination_of_a_move_only_on_request` in `crates/tierkv/tests/process/bulk/collections.rs`; `test_import_of_an_export_keeps_a_moved_member_without_a_snapshot` in `tests/known_bugs/test_imports.py`; `import_after_a_promotion_takes_no_journaled_row_for_a_moved_one` in `tests/simulation/tests/simulation/backups/lost_writes.rs`

## Symptom

After an export, `SMOVE` or `LMOVE` moved a member between two of its keys. The import of that export exited 0, and neither key had the member.

## Cause

The move counts as a delete from the source, and the destination's older row replaces the key.

## Fix

The import reads the restore entry of the move's destination, leaves that key, and exits 1.

At first that entry existed only beside a snapshot. Now every move writes it, and it is kept as long as the entry of the source's delete (L12). `--replace-moved-data` ignores it, as a key that is refreshed by `RENAME` needs.

Nodes of 0.3.0 write and keep the entry only beside a snapshot, so their moves are not protected. Such a move has the records of a delete and an unrelated insert, so only refusing every export from before the upgrade would cover it, which would make those exports useless.
A promotion gives the entry to all journaled keys, but only beside a journal of such nodes (0.3/import-check-5).

## Cost

Each move writes one more ledger entry, each row of an export needs one more ledger lookup, and the destination of any later move is imported only on request.
