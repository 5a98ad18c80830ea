# With several sources, an emptied row keeps the data that it should replace

- ID: 0.3/import-check-4, 0.3/import-check-5
- State: open
- Found by: an independent model tester of [the fix for emptied rows](import-removes-refilled-key.md), which caused it
- Test: the expected failures `test_known_bug_emptied_row_of_a_later_export_replaces_an_earlier_row` and `test_known_bug_emptied_replacing_row_removes_other_fields_beside_an_export` in `tests/known_bugs/test_imports.py`

## Symptom

Both cases need `--restore-ended-data`, or an option that implies it.

- One plain import names two exports, and every member of a key's second row has been deleted since. The key then has its first row, although the last one should win. No deleted member returns.
- One bulk import names an export and a CSV file, with `--replace`. A CSV row whose fields are all dropped does not remove its key's other fields.

## Cause

An exported row without a kept element changes nothing, even if the same import wrote the key. The bulk builder knows only for a whole namespace whether its rows are exported.

## Fix

None was built. The first case needs the owner to tell the import's own writes from later ones, and the second a flag on each sorted row.
The causing fix stays, because without it an import with no option removes current data. Import one source at a time, and only the latest export.

## Cost

None
