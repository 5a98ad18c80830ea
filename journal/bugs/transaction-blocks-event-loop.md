# One transaction blocked its event loop for up to 54 s

- ID: 0.3/values-5, 0.3/stress-5
- State: fixed
- Found by: an independent model tester
- Test: `transaction_that_takes_too_much_cpu_time_is_refused_whole` and `short_scripts_of_one_transaction_share_the_cpu_time_limit` in `crates/tierkv-server/tests/server/transaction_work.rs`

## Symptom

20,000 short scripts on a bitmap of 12 MB took 13 s. 50 pairs of `COPY` and `LPOP` of a list of 8 MB took up to 54 s.

## Cause

The limit of a transaction rested on an estimate of its work, which misses most collection commands and the copies of savepoints. A script read its CPU time only after 2,000 of its own steps.

## Fix

A transaction reads its thread's CPU time between commands, and is refused whole after 3 s. A single command is still not interrupted.

Scripts at first also read their clock at each start. That was undone (0.3/limits-check-2): it charged them for the plain commands between them, so short scripts failed while the rest of their transaction committed.

## Cost

Each command of a transaction reads the monotonic clock. A transaction that needs over 3 s must be split.
