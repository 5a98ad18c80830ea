# A long pipeline of reads fails if each load takes 600 ms

- ID: 0.3/N54
- State: fixed
- Found by: an independent model reviewer of weakened tests
- Test: `pipeline_of_slower_loads_succeeds` in `crates/tierkv-server/tests/server/read_deadlines.rs`

## Symptom

On the endpoint, 6,000 pipelined reads of two owners get `UNAVAILABLE` if each load takes 600 ms, which is far below `read_timeout`. With 500 ms all succeed. The test had been committed with 500 ms after it failed.

## Cause

A read counts from the admission of the latest answered command (F7). A fast owner frees part of the window before a slow one lets that time move, so three windows share 1.65 s.

## Fix

The load timeout that the owner gets now counts from the admission of the latest read that has succeeded, even if that reply still waits for earlier ones. After a failure it does not.
The entry node's own timer is unchanged, so no read ends later. Loads of 700 ms pass too, and those of 800 ms still fail: two windows share 1.65 s.
Counting from a read's own admission would let reads end later than 2 s after their arrival when an outage begins.

## Cost

If the store starts to hang in the middle of such a pipeline, the cached reads behind the first hung ones can fail with them.
