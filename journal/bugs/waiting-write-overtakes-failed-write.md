# A Python write that waited for capacity overtook a failed write of its key

- ID: test-python-7
- State: fixed
- Found by: an independent model tester of the Python package
- Test: `test_a_write_that_waits_for_capacity_does_not_overtake_a_failed_one` in `tests/clients/test_async_failures.py`

## Symptom

An `ERASE` waited at `max_pending_writes` while the `HSET` before it timed out. The `ERASE` ran, and the repeat of the `HSET` restored the key.

## Cause

A failure ended only the later writes that were queued.

## Fix

It also ends those that wait for capacity.

## Cost

None.
