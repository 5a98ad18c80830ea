# With TLS, closing a writer raised after a successful `flush`

- ID: 0.3/connectors-7
- State: fixed
- Found by: an independent model tester
- Test: `test_a_failed_disconnect_does_not_fail_a_flushed_writer` in `tests/clients/test_package_repeats.py`

## Symptom

The entry node froze after `flush`. Leaving the `async with` raised redis-py's `TimeoutError`, although every write was durable.

## Cause

The close awaited the TLS shutdown, and passed its error on.

## Fix

An error of the disconnect is ignored, because every request has its outcome by then.

## Cost

None.
