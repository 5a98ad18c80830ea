# An import removed a refilled key or gave it a TTL, and reported its row as dropped

- ID: 0.3/tools4-2, 0.3/import-check-3
- State: fixed
- Found by: two independent model testers
- Test: `test_import_leaves_a_key_that_was_emptied_and_got_other_data` and `test_import_gives_no_ttl_to_a_key_whose_exported_members_were_all_written_again` in `tests/known_bugs/test_imports.py`

## Symptom

After an export, a queue was drained and got new elements. The import of that export removed the key, and counted the row as dropped. Hashes, sets, sorted sets and keys with a new type did the same, with and without `--bulk`.

If the deleted members were written again, the key got the exported TTL, so its new value expired.

## Cause

The ledger dropped every element of the row, and the empty remainder still replaced the key.

## Fix

An exported row without a remaining live element changes nothing. A row with one still replaces its key, and so removes the elements that were added since the export.

## Cost

[Two imports of several sources](emptied-row-keeps-superseded-data.md) now keep data that they should remove. The plain import of a list whose only element was popped and pushed again exits 0 instead of 1.
