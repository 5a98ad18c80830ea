# Small open transactions have no total limit

- ID: 0.3/stress-9
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_small_open_transactions_are_bounded` in `tests/known_bugs/test_memory.py`

## Symptom

9,000 connections each queued 60 KB after `MULTI`. The node reached 789 MiB with a `memory_limit` of 512 MiB.

## Cause

A transaction below 64 KiB is exempt from refusal and eviction.

## Fix

Not tried. `max_connections` bounds the total.
