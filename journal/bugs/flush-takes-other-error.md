# One task's flush took the failure of another task's write

- ID: clients-3
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_flush_does_not_take_the_failure_of_another_consumer` in `tests/clients/test_async_failures.py`

## Symptom

Two consumers shared an `AsyncClient` in a long outage. One `flush` raised. The other returned, so its consumer committed past an `ERASE` that never ran.

## Cause

The client kept one unreported error. The first `flush` cleared it for all tasks, and also let all of them submit again.

## Fix

`failure_reports.py` keeps each failure for its submitting task, until that task's `flush`, or one in a task that it started, has raised it.
If the submitter never flushes, as with `gather` over `submit` calls, its consumer is unknown, so the next `flush` of every running task raises.
`submit` is refused until the tasks that are known to flush have been told.

Rejected: raising until each failed ID is repeated never ends for a consumer that replays with new IDs. A counter in a context variable
blocks a server's request tasks for good, because none of them flushes.

A consumer that has neither submitted nor flushed by itself is unknown until its first `flush`. That call raises, but the tasks that it
starts are not refused before it.

## Cost

A `flush` can raise for another task's write, which causes a needless replay. A task whose write must be repeated has to call `flush` itself before it submits again.
