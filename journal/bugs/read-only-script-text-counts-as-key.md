# The Python package took the text of `EVAL_RO` for a key

- ID: 0.3/clients4-2
- State: fixed
- Found by: an independent model tester
- Test: `test_a_transaction_may_have_a_read_only_script` in `tests/clients/test_package_commands.py`

## Symptom

`execute_transaction` raised `ValueError` for a valid transaction with the result of `Script.create_read`, because its keys seemed to have different slots. Nothing was sent.

## Cause

`list_keys` knew the key count of `EVAL` and `EVALSHA` only, and returned the first argument of the read-only forms. The writer also takes the key of `ONCE` from that function.

## Fix

It treats all four script commands alike.

## Cost

None.
