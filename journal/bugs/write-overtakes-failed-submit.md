# AsyncClient.write overtook a failed submit, so the replay restored an erased key

- ID: test-clients-3
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_write_does_not_overtake_an_unreported_failure` in `tests/clients/test_async_failures.py`

## Symptom

A submitted `HSET` timed out, an `ERASE` through `write` succeeded, and then `flush` raised. The replay applied only the `HSET`.

## Cause

Only `submit` was refused while a failure was unreported.

## Fix

`write` is refused too, if one of its keys has such a failure with another request ID. It can still repeat the failed write, and write other keys.

## Cost

None.
