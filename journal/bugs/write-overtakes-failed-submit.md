# AsyncClient.write overtook a failed submit, so the replay restored an erased key

- ID: test-clients-3, test-python-3, test-python-4, test-scan-1
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_failed_submit_of_the_client_fails_every_flush_and_write` in `tests/clients/test_async_failures.py`

## Symptom

A submitted `HSET` timed out, an `ERASE` through `write` succeeded, and then `flush` raised. The replay applied only the `HSET`.

## Cause

Only `submit` was refused while a failure was unreported.

## Fix

The client remembers a failed submit that has the caller's request ID, and refuses later writes of its keys until it has run.

The first fix refused a `write` of the key until `flush` had raised. A second model tester showed that this ends before the replay, and
that it admitted a repeat of the later of two failed writes. The second fix resent the failed write before a later one, which [could undo a delete](abandoned-submit-is-resent.md).

A third model tester found that writes were kept in the order of their failures, which differs from that of their submission if a write
has several keys. They are now sorted (`test_writes_that_fail_at_different_times_are_replayed_in_their_first_order`).

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

See [the later fix](abandoned-submit-is-resent.md).
