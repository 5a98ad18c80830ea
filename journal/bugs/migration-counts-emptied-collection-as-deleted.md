# `migrate` counts a collection that a trim empties as a deleted key

- ID: 0.3/N9
- State: no fix exists
- Found by: a review of the manual and the journal
- Test: the expected failures `test_known_bug_collection_that_a_trim_empties_in_a_migration_counts_as_trimmed` and `test_known_bug_export_of_an_unverifiable_history_keeps_a_row_that_followed_its_erasure` in `tests/known_bugs/test_imports.py`

## Symptom

A trim on the source removed the last members of a sorted set. The key got the ledger entry of a delete, so a later import of an older file dropped its row. No current data was lost.

## Cause

The source reports the trim, and then `del`.

## Fix

None. A trim that leaves members, followed by a `DEL` in the same transaction, has the same two events and the same result. Ignoring that `del` would let an import undo a delete.

The same holds for the other part of this ID. [If an export's history is unverifiable](import-restores-erased-key.md), nothing orders its row against the key's `ERASE`. The import drops it and exits 1, and `--restore-erased` imports it.
