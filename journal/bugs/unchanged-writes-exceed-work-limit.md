# A transaction or script that succeeded was refused when it was repeated

- ID: 0.3/outside-5
- State: fixed
- Found by: an independent model tester
- Test: `writes_that_change_nothing_are_not_charged_their_row` in `crates/tierkv-server/tests/server/transaction_work.rs`

## Symptom

7,000 `SETBIT` on a bitmap of 1.2 MB succeeded. Their repeat, which changes nothing, got `ERR the transaction processes too much stored data`. `HSETNX`, `HDEL` and `PFADD` without effect count in the same way.

## Cause

Each write was charged its whole row, and only a write that patched the row reset that charge.

## Fix

A write is charged its row only if it has written a whole value, or searches it. The limits on CPU time bound any other work.

## Cost

None.
