# While an erase prefix is added, a `DEL` erases without `allow_erase`

- ID: 0.3/N18
- State: open
- Found by: a review of the manual and the journal
- Test: the expected failure `test_known_bug_delete_needs_allow_erase_while_an_erase_prefix_is_added` in `tests/known_bugs/test_users.py`

## Symptom

`tierkv configure` added an erase prefix, which the owner had read and the entry node had not. A user without `allow_erase` then erased a key with `DEL`.

## Cause

The entry node checks the right and writes the audit line by its own copy of the setting. The owner erases by its copy.

## Fix

Not tried.
