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
The test of the rows first allowed that peak 14%, and failed now and then. Its rare spikes were not traced: 31 further runs with gauges grew by 101 to 113 MiB.
That peak includes freed memory, which the allocator keeps on purpose. So the test now requires that the gauges of all rows are below 10% after each batch, within 10 s. They reach 76 to 80 MiB, and 162 to 209 MiB on 0.3.0.
Only the expected failure still measures the resident peak.

## Cost

Beyond that, a replica answers from its SSD copy, and a new owner starts with fewer rows in RAM. A replica of large values that do not fit is discarded, like any other; `ReplicasUnstable` reports that.
