# A `--replace` row that removes its key's other fields counts as dropped

- ID: 0.3/tools4-5
- State: open
- Found by: the search for the cause of 0.3/tools4-2 in other sources
- Test: `test_known_bug_row_that_removes_its_key_does_not_count_as_dropped` in `tests/known_bugs/test_imports.py`

## Symptom

The ledger drops every field of a CSV row. With `--replace`, the row still removes the key's other fields, as intended. The summary counts it among the dropped rows.

## Cause

The reply of `IMPORT` is the number of dropped fields, which does not show whether the key existed. The bulk import counts in the same way.

## Fix

None yet. A further reply for such a row, which the importer counts as imported, passes the test. An importer of 0.3.0 would report that reply as a bad row.

## Cost

None
