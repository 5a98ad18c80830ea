# `execute_batch` applied every write again if its repeat had another order

- ID: 0.3/connectors-4
- State: fixed
- Found by: an independent model tester
- Test: `test_the_repeat_of_a_batch_in_another_order_changes_nothing` in `tests/clients/test_package_repeats.py`

## Symptom

A consumer built its batch from a Python `set`, and repeated it with the stored ID after a restart. Each counter was incremented twice, without an error.

## Cause

The ID of each write is derived from its index. Records belong to a slot, so the repeat found none.

## Fix

A batch first commits one request without an effect, whose arguments hold a digest of the order of its keys. Its slot is that of the shortest key, so a repeat in another order finds its record, and is refused like any ID with other arguments.
The first version exceeded the length of a key if the shortest one had over 32,750 bytes (0.3/script-check-2).

Deriving each ID from its key was tried first, and undone (0.3/core-check-4): a consumer that replayed a batch after the upgrade of its package applied it twice. `test_the_ids_of_a_batch_equal_those_of_release_0_3_0` pins the IDs.

## Cost

A batch of several writes takes two commits, and waits for the namespace of its shortest key. Once the record of the order is erased, a repeat raises `ExpiredRequestIdError` instead of `UsedRequestIdError`.
The order of a batch that the package 0.3.0 sent is not recorded.
