# While an erase prefix is added, a `DEL` erases without `allow_erase`

- ID: 0.3/N18
- State: partly fixed
- Found by: a review of the manual and the journal
- Test: `test_delete_needs_allow_erase_while_an_erase_prefix_is_added` and `test_delete_has_an_audit_line_while_an_erase_prefix_is_added` in `tests/known_bugs/test_users.py`; `queued_delete_erases_only_with_allow_erase` in `crates/tierkv-server/tests/server/access_rules.rs`; `queued_delete_erases_only_with_a_line` and the expected failure `known_bug_line_of_a_delete_has_the_keys_of_a_new_prefix` in `audit_log.rs`

## Symptom

`tierkv configure` added an erase prefix, which the owner had read and the entry node had not. A user without `allow_erase` then erased a key with `DEL`.

## Cause

The entry node checks the right and writes the audit line by its own copy of the setting. The owner erases by its copy.

## Fix

Each write carries whether its user lacks `allow_erase`, and the owner refuses such a delete under its own prefixes. That also covers a `DEL` that `MULTI` had queued before the change.

The delete of a user who had the right still lacked its audit line. A node with `audit_log` now sets the same flag for each delete or transaction for which it logs no erasing delete.

One flag covers the whole request. So the log still omits a key of the new prefix if the request also deletes one of an earlier prefix, or is a transaction with a script. Setting the flag for those would refuse them also while no setting changes.

## Cost

One flag of a forwarded command, which 0.3.0 ignores.
With `audit_log`, a delete under a prefix that is being added or removed gets `ERR` while only its owner has that prefix.
