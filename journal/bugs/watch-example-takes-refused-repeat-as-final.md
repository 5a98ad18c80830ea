# The example of a watched transaction took the refusal of a repeat as final

- ID: 0.3/clients3-7
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_the_watch_example_reports_a_refused_repeat_as_indeterminate` in `tests/clients/test_lost_replies.py`

## Symptom

The transaction committed, its reply was lost, and a reload removed the user's prefix. `examples/once/redis_py_watch.py` raised the `NOPERM` of its repeat, and lost the request ID.

## Cause

It did not remember whether an earlier attempt had ended without an outcome.

## Fix

After such an attempt, an error is the cause of an `IndeterminateError`, which has the ID.

## Cost

That includes a recorded error of the first attempt, such as `WRONGTYPE`.
