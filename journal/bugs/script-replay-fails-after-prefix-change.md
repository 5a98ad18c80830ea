# After a change of its user's prefixes, the replay of a script fails for good

- ID: 0.3/clients-5
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_script_can_be_replayed_after_its_user_gains_a_prefix` in `tests/known_bugs/test_users.py`

## Symptom

The stream sink was killed, and its user gained a prefix. Identical, applied events then got `ERR this request ID was used with other arguments`, and each restart of the sink exited 1.

## Cause

The digest of a script's request includes the user's rights.

## Fix

Not tried. Change a user's prefixes only while none of its scripts awaits a repeat.
