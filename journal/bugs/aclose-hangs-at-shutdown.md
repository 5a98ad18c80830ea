# aclose hung at the end of asyncio.run

- ID: clients-9, test-python-8
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_aclose_finishes_its_writes_at_the_end_of_asyncio_run` in `tests/clients/test_async_failures.py`

## Symptom

A background task submitted inside `async with`, and the main coroutine returned. The process never exited, and the queued writes were not sent.

## Cause

`asyncio.run` also cancels the client's sender task, for which `aclose` then waited.

## Fix

A cancelled sender starts again if a call has queued a write or waits for one. The request IDs make the resend safe.
The first fix always restarted it, and a second model tester showed that a shutdown which cancels tasks until none is left then never ends.

## Cost

None.
