# One task's flush took the failure of another task's write

- ID: clients-3, test-python-1, test-python-2, test-python-5, test-python-6
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_flush_does_not_take_the_failure_of_another_consumer` and `test_a_failed_submit_of_the_client_fails_every_flush_and_write` in `tests/clients/test_async_failures.py`; `tests/clients/test_async_replays.py`

## Symptom

Two consumers shared an `AsyncClient` in a long outage. One `flush` raised. The other returned, so its consumer committed past an `ERASE` that never ran.

## Cause

The client kept one unreported error. The first `flush` cleared it for all tasks, and also let all of them submit again.

## Fix

Each consumer has [its own writer](../stream-writer.md), whose every `flush` raises after a failure. The rest of this section describes the rules of 0.2.0 that this replaced.

Failures are kept for the task that called `submit`, until its own `flush` has raised them. If that task never flushes, its consumer is unknown,
so the next `flush` of every running task raises.

The first fix passed a consumer's identity to its child tasks in a context variable, and refused `submit` until each known consumer had flushed.
A second model tester broke it in four ways. A child consumer took its parent's error, and `wait_for` hid the task on Python 3.11. A reader whose
`flush` runs in another task was refused for good, and an idle consumer blocked all others. Now the methods note the calling task before they
return their coroutine, and no refusal depends on a task.

A consumer that also flushed in other tasks could still miss a failure. Three rules now add errors, and remove none:

- Every running task that has never submitted gets the error.
- A task inherits a copy of the error of the submitter that created it.
- The first `flush` of a task that has not submitted raises until each failed write with a stored ID has run, unless its submitter has been told. A `flush` that is repeated without a replay raises until all have run.

A refused `submit` raised, but left no error for its task, so a `flush` returned if `asyncio.gather` had discarded the exception. It now counts as a failure.

Two cases remain on a shared client. A consumer stores no IDs, and uses new tasks for both `submit` and `flush`: after another consumer's `flush`, its calls equal those of a single consumer
that was told. Raising until each failed ID is repeated was rejected, because it never ends for a replay with new IDs, whose increments apply in every round.
A refusal was built and rejected too: after such a failure, the `flush` of any task that had not submitted raised `RuntimeError`. That caught this case, but also ended a single consumer after its
complete replay, and every new consumer whose first batch was empty, for the life of the client. Their calls are the same, and Python 3.11 does not tell which task has created another.
And, by reading: a consumer flushes in new tasks and has created the task of another consumer, which takes the inherited copy if it flushes without having submitted in that task.

## Cost

A consumer needs a new writer after each failure.
