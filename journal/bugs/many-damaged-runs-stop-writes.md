# Lost segments in dozens of runs stop the writes of their namespace

- ID: simulation-1599
- State: open
- Found by: the project's own simulation
- Test: the expected failure `known_bug_writes_continue_with_a_lost_segment_in_every_run` in `crates/tierkv-tree/tests/tree/recovery.rs`

## Symptom

In a seed with a low limit on runs and at least seven lost segments in one namespace, a `DEL` still failed 50 s after the faults.

## Cause

No merge passes a run with unconfirmed or overlapping damage, and flushes stop at 56 runs by default. The seed's trace fits that: 12 runs, and 16 unflushed logs.

## Fix

An attempt did not count the blocked runs. The expected failure passed, but 100 lost segments left 100 runs: the manifest and the cost of a lookup had no bound while new segments kept vanishing. A higher limit only moves the failure.
Unchanged, the writes stop at the 56th such run, and all keys are readable again once the objects return.
Recording the damage sooner is unsafe too: overlapping ranges in one run can never be withdrawn, so wrong 404s would become permanent.
Restoring the objects or `--drop-damaged` lets the runs merge.

## Cost

None
