# A script in a transaction is charged the CPU time of the plain commands before it

- ID: 0.3/final-check-3
- State: open; the [fix for short scripts](transaction-blocks-event-loop.md) covers only those of up to 2,000 steps
- Found by: an independent model tester of the fixes
- Test: the expected failure `test_known_bug_script_is_not_charged_for_the_plain_commands_of_its_transaction` in `tests/known_bugs/test_work_limits.py`

## Symptom

A transaction alternated 230 scripts of 3,000 empty iterations with `ZUNIONSTORE`. 61 scripts got `exceeded its limit of 20000000 steps`, and the rest of the transaction committed. With the scripts first, none failed. In 0.3.0, 88 failed.

## Cause

`CpuClock::measure_time` measures the thread since its first sample, which can be in an earlier script.

## Fix

Not tried. Put the scripts first, or split the transaction.
