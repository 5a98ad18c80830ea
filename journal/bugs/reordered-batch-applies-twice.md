# `execute_batch` applies every write again if its repeat has another order

- ID: 0.3/connectors-4
- State: open
- Found by: an independent model tester
- Test: `test_known_bug_the_repeat_of_a_batch_may_have_another_order` in `tests/clients/test_package_repeats.py`

## Symptom

A consumer built its batch from a Python `set`, and repeated it with the stored ID after a restart. Each counter was incremented twice, without an error.

## Cause

The ID of each write is derived from its index. Records belong to a slot, so the repeat finds none.

## Attempts

Deriving the ID from the write's first key fixed it, and was undone (0.3/core-check-4). Those IDs differ from the ones of 0.3.0, so a consumer that replayed a batch after the upgrade of its package applied it twice, although it followed the manual. `test_the_ids_of_a_batch_equal_those_of_release_0_3_0` now pins the IDs.

A further request could record the batch's order, so that a reordered repeat fails. It would have to commit before the writes of every call with a stored ID, and no command records an argument without a read right or an effect. It was not tried.

The manual and the docstring now require the same order.
