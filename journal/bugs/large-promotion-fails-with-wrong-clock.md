# A large promotion fails after sealing if the tool's clock is wrong

- ID: 0.3/tools-check-2
- State: open; a side effect of the fix of [the memory of promoted nodes](promoted-nodes-load-whole-journal.md)
- Found by: an independent model tester of the fixes
- Test: none that is dependable yet

## Symptom

With a journal above 64 MiB and a tool's clock that was 5 s slow, `promote` closed the fence, sealed the copies, and then exited 1 with a clear message, in 3 of 3 runs. No data was lost. A small journal and 0.3.0 were not affected.

## Cause

`replace_logs_with_run` calls `read_validated_time_ms`, which tolerates 1.5 s. No check before the fence does so.

## Fix

Not tried. Run `promote` on a machine with a correct clock.
