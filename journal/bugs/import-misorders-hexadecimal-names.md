# Files with hexadecimal names were read out of order

- ID: bulk-9
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `row_of_the_last_file_wins_or_the_order_is_refused` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

Older rows won for UUIDv7 and hexadecimal file names.

## Cause

Each run of decimal digits was compared by value.

## Fix

Hexadecimal names of one width sort by byte, and an ambiguous directory needs `--name-order`.
Byte order for all names of one length was rejected: it misorders `2024-9-30` and `2024-10-1`.

## Cost

Some directories need the option.
