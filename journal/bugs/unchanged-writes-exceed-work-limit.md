# A transaction or script that succeeded is refused when it is repeated

- ID: 0.3/outside-5
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_transaction_that_succeeded_can_be_repeated` in `tests/known_bugs/test_work_limits.py`

## Symptom

7,000 `SETBIT` on a bitmap of 1.2 MB succeeded. Their repeat, which changes nothing, got `ERR the transaction processes too much stored data`. `HSETNX`, `HDEL` and `PFADD` without effect count in the same way.

## Cause

Each write is charged its whole row, and only a write that patches the row resets that charge.

## Fix

Not tried. Split the batch.
