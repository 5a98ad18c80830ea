# `execute_batch` applied every write again if its repeat had another order

- ID: 0.3/connectors-4
- State: fixed
- Found by: an independent model tester
- Test: `test_the_repeat_of_a_batch_may_have_another_order` in `tests/clients/test_package_repeats.py`

## Symptom

A consumer built its batch from a Python `set`, and repeated it with the stored ID after a restart. Each counter was incremented twice, without an error.

## Cause

The ID of each write was derived from its index. Records belong to a slot, so the repeat found none.

## Fix

The ID is derived from the write's first key, which is unique in a batch.

## Cost

The derived IDs differ from those of 0.3.0, so every batch must be resolved before the package is upgraded.
