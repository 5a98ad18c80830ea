# AsyncClient.write overtook a failed submit, so the replay restored an erased key

- ID: test-clients-3, test-python-3, test-python-4, test-scan-1
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_no_write_overtakes_a_failed_submit` in `tests/clients/test_async_failures.py`

## Symptom

A submitted `HSET` timed out, an `ERASE` through `write` succeeded, and then `flush` raised. The replay applied only the `HSET`.

## Cause

Only `submit` was refused while a failure was unreported.

## Fix

The client retains a failed submit that has the caller's request ID, with any failed write that must precede it, and sends them again
before a later write of their keys. The replay then finds them applied.

The first fix refused a `write` of the key until `flush` had raised. A second model tester showed that this ends before the replay, and
that it admitted a repeat of the later of two failed writes. Refusing until the replay would block a key for good if its partition moves
to another process. A write with a generated ID is not retained: its replay has a new ID, so a resend could undo that replay.

A third model tester found that writes were resent in the order of their failures, which differs from that of their submission if a write
has several keys. They are now sorted (`test_writes_that_fail_at_different_times_are_resent_in_their_first_order`).

## Cost

[An abandoned write can apply late](abandoned-submit-is-resent.md). While the resend fails, as on a `CORRUPT` key, so do that client's other writes of the key.
