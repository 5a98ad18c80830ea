# aclose returned normally and dropped a submitted ERASE

- ID: leads-1
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `test_aclose_runs_a_submit_that_waits_for_capacity` in `tests/clients/test_async_failures.py`

## Symptom

A `submit` waited at `max_pending_writes` when `aclose` started. Both returned, and the write never ran.

## Cause

`aclose` waited for a copy of the queue, and failed the later write after its last check for errors.

## Fix

`aclose` waits until no write is queued or waits for capacity, and checks for errors last.

## Cost

None.
