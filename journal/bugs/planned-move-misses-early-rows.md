# A planned move can miss hot rows that were written at the very start of an epoch

- ID: 0.3/warm-up-1
- State: open
- Found by: `planned_move_waits_for_the_hot_rows_however_long_they_take`, after [a further swap](overwritten-activation-leaves-owner-unrevoked.md) had changed its timing
- Test: the expected failure `known_bug_planned_move_loads_the_hot_rows_that_were_written_at_the_start_of_an_epoch` in `crates/tierkv-server/tests/server/warm_up.rs`

## Symptom

A node with an SSD below its data size gets 8,000 rows within 50 ms of its start. After a planned move, the successor reads some hot rows from the store. No answer is wrong.
That happens for 2 to 7 of 12 seeds, also without the further swap. With the writes 500 ms or 3 s later, it happened in none of 48 runs.

## Cause

Not found. The owner's statistics of a failing and a passing run differ by less than a quarter, and the successor finishes its warm-up in both. So the owner's heat summary probably lacks those rows.

## Fix

None yet. The original test now writes a second later, and the expected failure keeps its timing.
