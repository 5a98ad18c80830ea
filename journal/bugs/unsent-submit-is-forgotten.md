# `AsyncClient` forgot unsent submits, so their replay restored an erased key

- ID: u-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_a_submit_that_fails_unsent_at_the_limit_is_remembered`, `test_no_delete_overtakes_a_refused_submit` and `test_a_client_with_too_many_failed_submits_refuses_all_writes` in `tests/clients/test_async_failures.py`; the randomized model in `tests/clients/test_async_replays.py`

## Symptom

With 20,000 failed writes, a further submit failed. Once some had been replayed, an `ERASE` of its key succeeded, and its replay then restored the row.
Below the limit, a delete overtook a write whose `submit` had raised in the same way.

## Cause

At the limit the client did not record writes that it had never sent, and refused new writes only while it stayed at the limit. It never recorded a `submit` that raised.

## Fix

Every failed or refused submit with a stored request ID is remembered. At 100,000 of them the client refuses all writes for good, so no write runs after one was left unrecorded.

## Cost

Five times as many records in memory. An application that reaches the limit must replay with a new client. A refused `submit` blocks its key until its replay, as a failed one does.
