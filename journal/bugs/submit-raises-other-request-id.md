# submit raised another write's request ID, so its repeat was acknowledged but not applied

- ID: leads-2
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `test_a_refused_submit_raises_its_own_request_id` in `tests/clients/test_async_failures.py`

## Symptom

The caller repeated a refused `submit` with `error.request_id`, as the manual says. With equal arguments, the node answered from the earlier write's record.

## Cause

`submit` raised the earlier write's exception.

## Fix

It raises a subclass of `IndeterminateError` with its own ID. A class without an ID was rejected, because existing handlers catch only that one.
A `submit` that waited for capacity during the failure is refused too.

## Cost

None.
