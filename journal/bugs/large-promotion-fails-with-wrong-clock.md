# A large promotion fails after sealing if the tool's clock is wrong

- ID: 0.3/tools-check-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `large_promotion_with_a_wrong_clock_fails_before_it_closes_the_fence` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

With a journal above 64 MiB and a tool's clock that was 5 s slow, `promote` closed the fence, sealed the copies, and then exited 1 with a clear message, in 3 of 3 runs. No data was lost. A small journal and 0.3.0 were not affected.

## Cause

`replace_logs_with_run` calls `read_validated_time_ms`, which tolerates 1.5 s. No check before the fence did so.

## Fix

A promotion that will write runs validates the clock before it closes the fence, so the backup stays usable. Relying on one clock was rejected: a wrong time on the journal's deletes would let imports undo them.

## Cost

Such a promotion still needs a correct clock.
