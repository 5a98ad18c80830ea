# `AsyncClient` forgot unsent submits, so their replay restored an erased key

- ID: u-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_a_failed_submit_of_the_client_fails_every_flush_and_write` in `tests/clients/test_async_failures.py`; the randomized model in `tests/clients/test_async_replays.py`

## Symptom

With 20,000 failed writes, a further submit failed. Once some had been replayed, an `ERASE` of its key succeeded, and its replay then restored the row.
Below the limit, a delete overtook a write whose `submit` had raised in the same way.

## Cause

At the limit the client did not record writes that it had never sent, and refused new writes only while it stayed at the limit. It never recorded a `submit` that raised.

## Fix

Every failed or refused submit with a stored request ID is remembered. At 100,000 of them the client refuses all writes for good, so no write runs after one was left unrecorded.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

Five times as many records in memory. An application that reaches the limit must replay with a new client. A refused `submit` blocks its key until its replay, as a failed one does.
