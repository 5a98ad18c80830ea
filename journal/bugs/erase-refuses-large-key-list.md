# A documented number of keys exceeded an undocumented limit of `tierkv erase`

- ID: 0.3/operator-13
- State: fixed
- Found by: an independent model tester of the operator's procedures
- Test: `list_may_exceed_the_limit_of_an_imported_row` in `crates/tierkv-bulk/src/erasure_case/key_list.rs`

## Symptom

A file of 1,000,000 keys of 67 bytes was refused for exceeding 64 MiB.

## Cause

The list used the size limit of an imported row.

## Fix

It has its own limit of 1 GiB, which the guide states.

## Cost

None
