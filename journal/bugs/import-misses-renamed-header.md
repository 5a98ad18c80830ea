# A joined CSV file stored values in the wrong fields

- ID: 0.3/tools-5
- State: partly fixed; no fix exists for the rest
- Found by: an independent model tester of the operator's tools
- Test: `test_import_refuses_joined_files_with_different_headers` and the expected failure `test_known_bug_import_refuses_a_second_header_with_other_names` in `tests/known_bugs/test_imports.py`

## Symptom

Two joined files had the headers `key,score,limit` and `Key,Limit,Score`, or `key,limit,risk_score`. The import exited 0, and stored the limits as scores.

## Cause

The check for a second header required the same names, byte for byte.

## Fix

A row stops the import if it has all names in any letter case, or the key column's name and one more. So does a row without a number that has text below a number, if its key is the key column's name, or if that text is one of two names in the row. A first version also stopped at `n/a` beside two names (0.3/promotion-check-5).
A header with other names throughout has the bytes of a valid row, because cells have no declared type. Refusing all text below a number would stop at each `n/a`.

## Cost

A data row with such names needs `--accept-header-permutations`.
