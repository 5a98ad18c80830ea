# A planned move can miss hot rows that were written at the very start of an epoch

- ID: 0.3/warm-up-1
- State: open
- Found by: `planned_move_waits_for_the_hot_rows_however_long_they_take`, after [a further swap](overwritten-activation-leaves-owner-unrevoked.md) had changed its timing
- Test: the expected failure `known_bug_planned_move_loads_the_hot_rows_that_were_written_at_the_start_of_an_epoch` in `crates/tierkv-server/tests/server/warm_up.rs`

## Symptom

A node with an SSD below its data size gets 8,000 rows within 50 ms of its start. After a planned move, the successor reads some hot rows from the store. No answer is wrong.
That happens for 2 to 7 of 12 seeds, also without the further swap. With the writes 500 ms or 3 s later, it happened in none of 48 runs.

## Cause

The move loads all that the owner's SSD holds, but that SSD has lost those rows. An eviction copies the levels of a cache file, and then rewrites it without the unused rows. A row whose first read falls into that rewrite is a hit, and is dropped all the same.
In one run, 11 rows were first read during a rewrite, and a second pass on the owner fetched 11 from the store. After such a pass, the successor missed no row in 12 of 12 runs.

## Fix

One was built and not kept: the rewrite looks up each row's current level. The first six seeds then passed and the seventh failed, because a row can still be read between its omission and the replacement of the file.
A complete fix would insert such a row again, on the path of every read. The bug costs one GET for a row that was read once.

The original test now writes a second later, and the expected failure keeps its timing.
