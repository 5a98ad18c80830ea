# The `ONCE` examples never resolved the repeat of a pop

- ID: 0.3/connectors-11
- State: fixed
- Found by: an independent model tester
- Test: `test_the_repeat_of_a_pop_is_resolved` in `tests/clients/test_once_examples.py`

## Symptom

Each repeat got `APPLIED`, which the examples reported as an unknown outcome.

## Cause

`APPLIED` was missing from their lists of final errors, and from that of the manual.

## Fix

All three examples and the manual list it.

## Cost

None.
