# A script in a transaction was charged the CPU time of the plain commands before it

- ID: 0.3/final-check-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `test_script_is_not_charged_for_the_plain_commands_of_its_transaction` in `tests/known_bugs/test_work_limits.py`. The cost has the expected failure `known_bug_short_scripts_of_one_transaction_share_the_script_time_limit` in `crates/tierkv-server/tests/server/transaction_work.rs`

## Symptom

A transaction alternated 230 scripts of 3,000 empty iterations with `ZUNIONSTORE`. 61 scripts got `exceeded its limit of 20000000 steps`, and the rest of the transaction committed. With the scripts first, none failed. In 0.3.0, 88 failed.

## Cause

`CpuClock::measure_time` measured the thread since its first sample, which could be in an earlier script.

## Fix

Each script has a clock of its own, and the scripts of a request share the sum. A transaction without keys now has the limit of 3 s too.

## Cost

The first 5 ms of each script count only against that limit of its transaction. So many short scripts can occupy a thread for 3 s instead of 0.5 s, as plain commands can, and are then refused whole.
No single script exceeds 0.5 s. Charging them exactly would again fail some scripts of a transaction whose other commands commit.
