# Replicas took more than 8% of `memory_limit`

- ID: 0.3/replicas-5
- State: partly fixed
- Found by: an independent model tester
- Test: `test_rows_of_replicas_stay_within_their_share`, and the expected failure `test_known_bug_replicas_take_at_most_eight_percent_of_the_memory`, in `tests/known_bugs/test_memory.py`; `large_closed_index_is_freed_promptly` in `crates/tierkv-cache/src/ram/row_tests.rs`

## Symptom

Clients wrote only to other nodes' namespaces. A node without rows of its own grew by 14 to 28% of its limit.

## Cause

A replica borrowed up to three quarters of the row cache for large values, and its flushed rows stayed in that cache. `replica_bytes` counted neither.

## Fix

A replica borrows nothing, so its large values count against the 8%. Its flushed rows stay in the row cache only while all replicas together use under three quarters of that share.

The test's load also discards two to seven replicas for lack of memory. Their rows left the pool at once, but were freed a second later, while their successors filled it again. A closed index of 2 MiB or more is now freed after 50 ms.
The growth in twelve runs was 111 to 144 MiB before that, twice above the test's bound, and in 36 runs afterwards 108 to 117 MiB, except for one of 141.

**Still open.** The rows are within 8%, but the resident peak of a node of 1 GiB still grew by 11%, against 21% and rising before. Freeing the evicted rows at once did not lower it; the rest is probably buffers and memory that the allocator keeps.
The test therefore allows 14%, instead of the 10% of its expected failure. That bound is too close to the result for a test that must always fail.
The spike of 141 MiB was not traced: 31 further runs grew by 101 to 113 MiB, and their gauges of rows reached 76 to 80 MiB, against 162 to 209 on 0.3.0.

## Cost

Beyond that, a replica answers from its SSD copy, and a new owner starts with fewer rows in RAM. A replica of large values that do not fit is discarded, like any other; `ReplicasUnstable` reports that.
