# A split `MSET` answered `ERR` and set a key

- ID: leads-22
- State: fixed
- Found by: an independent model tester that followed earlier leads
- Test: `split_write_that_fails_in_one_slot_is_indeterminate` in `crates/tierkv-server/tests/server/proxy.rs`

## Symptom

Inside `MULTI`, with one oversized value, the other key was set.

## Cause

The merge of a split transaction returned the first error of each command.

## Fix

A write that fails in only some slots gets `INDETERMINATE` there too.

## Cost

None
