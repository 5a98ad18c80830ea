# A CSV file with a permutation of its header as a row could not be imported

- ID: q-tools-3
- State: open
- Found by: an independent model tester of the operator's tools
- Test: `permutation_of_the_header_is_imported_only_with_its_option` in `crates/tierkv/tests/process/bulk/text_files.rs`; the expected failure `test_known_bug_import_accepts_a_row_that_is_a_permutation_of_its_header` in `tests/known_bugs/test_imports.py`

## Symptom

With pandas' default header `0,1`, the row `1,0` stopped the import, and no option overrode that.

## Cause

Such a row was always taken for the header of a joined file.

## Fix

`--accept-header-permutations` imports the row, unless it starts with a byte order mark. It can be added to resume the stopped import.
Numeric names get no exception: joined files of pandas have the same bytes, and their fields would be swapped silently.

## Cost

Such a file needs the option.
