# After a change of its user's prefixes, the replay of a script failed for good

- ID: 0.3/clients-5
- State: fixed
- Found by: an independent model tester
- Test: `repeat_with_other_rights_shows_each_failure_and_no_value` in `crates/tierkv-server/tests/server/access_rules.rs`, and `test_script_can_be_replayed_after_its_user_gains_a_prefix` in `tests/known_bugs/test_users.py`

## Symptom

The stream sink was killed, and its user gained a prefix. Identical, applied events then got `ERR this request ID was used with other arguments`, and each restart of the sink exited 1.

## Cause

The digest of a script's request included the user's rights, so that other users could not get its recorded reply.

## Fix

Only four bytes of the digest depend on the rights. A repeat that differs only there gets `APPLIED`, and the errors of any failed command. Nodes accept both forms, and store the new one after `tierkv upgrade` (feature `SeparateRights`), because 0.3.0 cannot match it.

The first version also answered `APPLIED` for a transaction that its watch had aborted (0.3/script-check-1). That repeat now gets nil.

## Cost

A script of a user with limited rights is digested twice. A record from before the upgrade with limited rights still matches only those rights.
