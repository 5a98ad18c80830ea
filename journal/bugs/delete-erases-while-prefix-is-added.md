# While an erase prefix is added, a `DEL` erases without `allow_erase`

- ID: 0.3/N18
- State: partly fixed
- Found by: a review of the manual and the journal
- Test: `test_delete_needs_allow_erase_while_an_erase_prefix_is_added` and the expected failure `test_known_bug_delete_has_an_audit_line_while_an_erase_prefix_is_added` in `tests/known_bugs/test_users.py`; `queued_delete_erases_only_with_allow_erase` in `crates/tierkv-server/tests/server/access_rules.rs`

## Symptom

`tierkv configure` added an erase prefix, which the owner had read and the entry node had not. A user without `allow_erase` then erased a key with `DEL`.

## Cause

The entry node checks the right and writes the audit line by its own copy of the setting. The owner erases by its copy.

## Fix

Each write carries whether its user lacks `allow_erase`, and the owner refuses such a delete under its own prefixes. That also covers a `DEL` that `MULTI` had queued before the change.

The delete of a user who has the right still lacks its audit line until the entry node has read the prefix. The owner does not know the user, and refusing would fail every such delete during the change.

## Cost

One flag of a forwarded command, which 0.3.0 ignores.
