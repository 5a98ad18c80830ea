# Replicas take more than 8% of `memory_limit`

- ID: 0.3/replicas-5
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_replicas_take_at_most_eight_percent_of_the_memory` in `tests/known_bugs/test_memory.py`

## Symptom

Clients wrote only to other nodes' namespaces. A node without rows of its own grew by 14 to 28% of its limit.

## Cause

A replica borrows up to three quarters of the row cache for large values, and its flushed rows stay in that cache. `replica_bytes` counts neither.

## Fix

Not tried.
