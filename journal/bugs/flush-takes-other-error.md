# One task's flush took the failure of another task's write

- ID: clients-3, test-python-1, test-python-2, test-python-5, test-python-6
- State: partly fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_flush_does_not_take_the_failure_of_another_consumer`, and the expected failure `test_every_flush_raises_until_a_write_with_a_stored_id_has_run`, in `tests/clients/test_async_failures.py`

## Symptom

Two consumers shared an `AsyncClient` in a long outage. One `flush` raised. The other returned, so its consumer committed past an `ERASE` that never ran.

## Cause

The client kept one unreported error. The first `flush` cleared it for all tasks, and also let all of them submit again.

## Fix

Failures are kept for the task that called `submit`, until its own `flush` has raised them. If that task never flushes, its consumer is unknown,
so the next `flush` of every running task raises.

The first fix passed a consumer's identity to its child tasks in a context variable, and refused `submit` until each known consumer had flushed.
A second model tester broke it in four ways. A child consumer took its parent's error, and `wait_for` hid the task on Python 3.11. A reader whose
`flush` runs in another task was refused for good, and an idle consumer blocked all others. Now the methods note the calling task before they
return their coroutine, and no refusal depends on a task.

Also rejected: raising until each failed ID is repeated never ends for a consumer that replays with new IDs.
So only the first `flush` of a task raises. A consumer that shares a client, and calls `flush` both in its own task and in others, can miss a failure.

## Cost

A `flush` can raise for another task's write, which causes a needless replay. `submit` and `flush` are plain functions that return coroutines.
