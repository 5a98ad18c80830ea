# A long pipeline of reads fails if each load takes 600 ms

- ID: 0.3/N54
- State: open
- Found by: an independent model reviewer of weakened tests
- Test: the expected failure `known_bug_pipeline_of_slower_loads_succeeds` in `crates/tierkv-server/tests/server/read_deadlines.rs`

## Symptom

On the endpoint, 6,000 pipelined reads of two owners get `UNAVAILABLE` if each load takes 600 ms, which is far below `read_timeout`. With 500 ms all succeed. The test had been committed with 500 ms after it failed.

## Cause

A read counts from the admission of the latest answered command (F7). A fast owner frees part of the window before a slow one lets that time move, so three windows share 1.65 s.

## Fix

None yet. Counting from a read's own admission would let reads end later than 2 s after their arrival when an outage begins. [The other options](../read-deadlines.md) failed in the same way.

An attempt gave the loads of a progressing pipeline their whole timeout, and passed the test. An independent model tester then showed that it failed 90% of such a pipeline's cached reads when an outage began (0.3/last-check-3), so it was undone.
