# An import of joined CSV files swapped fields or stored a header

- ID: x-operator-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: the table of bad rows in `crates/tierkv/tests/process/bulk/text_files.rs`

## Symptom

With `cat *.csv | tierkv import -`, the values of a file with another column order went into the wrong fields. A quoted header after a byte order mark became a row. The status was 0.

## Cause

Only an exact repetition of the header was recognized.

## Fix

A row with the header's names in another order stops the import. A row that starts with a byte order mark is a bad row.

## Cost

None
