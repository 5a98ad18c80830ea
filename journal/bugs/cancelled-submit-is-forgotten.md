# `AsyncClient` forgot a submit that a timeout cancelled, so its replay restored an erased key

- ID: x-clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_no_delete_overtakes_a_submit_that_timed_out` in `tests/clients/test_async_failures.py`

## Symptom

In a store outage, `asyncio.wait_for` cancelled a `submit` with a stored request ID that waited at `max_pending_writes`. A later `ERASE` of its key was acknowledged, and the replay stored the value again, in 3 of 3 trials.

## Cause

`add_write` recorded [a refused submit](unsent-submit-is-forgotten.md) only if the wait for capacity returned.

## Fix

It records the submit however the wait ends. A write now gets its sequence number before the wait, so a cancelled submit does not block an earlier one that still waits.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

A cancelled `submit` with a stored ID blocks its key until its replay, as a failed one does.
