# `import` accepted keys such as `1.2345678E7`

- ID: t-operator-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `malformed_or_ambiguous_rows_are_reported_and_not_stored` in `crates/tierkv/tests/process/bulk/text_files.rs`

## Symptom

Spark, Hive and Trino write a `DOUBLE` of 10,000,000 or more in that form. The row was stored under it with status 0, so reads missed it, and the row of an erased key passed the ledger.

## Cause

The check for scientific notation needed a plus sign in the exponent, and no sign before the number.

## Fix

A number with a point and an exponent is a bad row with or without either sign.

## Cost

Such keys need `--verbatim-keys`.
