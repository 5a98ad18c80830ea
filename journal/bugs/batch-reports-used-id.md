# `execute_batch` reported "already ran" although one write never did

- ID: 0.3/clients-15
- State: fixed
- Found by: an independent model tester
- Test: `test_a_batch_has_the_outcome_of_its_least_certain_write` in `tests/clients/test_package_repeats.py`

## Symptom

In the repeat of a batch, one write was refused again, and the reply of a later one was erased. The call raised `UsedRequestIdError`, which needs no action.

## Cause

The last unresolved error stood for the whole batch.

## Fix

The least certain error does: a transient one, then any other unknown outcome, then an expired ID, and a used ID only if there is no other.

## Cost

None.
