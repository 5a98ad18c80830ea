# `RENAME k k` and `SMOVE k k member` did not count as writes during an import

- ID: 0.3/leads-11
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `move_to_the_same_key_counts_as_a_write_during_an_import` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Both commands succeeded during an import or a restore, which then replaced the key.

## Cause

They store nothing, and were not recorded as unchanged writes (I1).

## Fix

Both record an unchanged write when they succeed.

## Cost

They need a commit while an import or a restore runs.
