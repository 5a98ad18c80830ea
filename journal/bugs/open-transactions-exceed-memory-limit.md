# Small open transactions have no total limit

- ID: 0.3/stress-9
- State: fixed
- Found by: an independent model tester
- Test: `test_small_open_transactions_are_bounded` in `tests/known_bugs/test_memory.py`

## Symptom

9,000 connections each queued 60 KB after `MULTI`. The node reached 789 MiB with a `memory_limit` of 512 MiB.

## Cause

A transaction below 64 KiB is exempt from refusal and eviction.

## Fix

While the client buffers are exhausted, watches get `OOM` above 4 KiB, and so does a transaction [that waits for input](backfill-of-transactions-gets-oom.md). So the exempt ones take about as much as the input buffers of their connections.

## Cost

In that state, slowly sent transactions between 4 and 64 KiB can be refused. Earlier idle ones of that size are still not closed, so they can keep the buffers exhausted.
