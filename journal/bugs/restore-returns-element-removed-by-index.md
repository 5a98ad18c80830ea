# A restore brought back a list element that was changed by `LSET` and then removed

- ID: 0.3/leads-6
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `list_is_left_unless_its_history_has_no_removal` in `tests/simulation/tests/simulation/restores.rs`, and `list_with_a_removal_is_never_changed` in `crates/tierkv-admin/src/restore/row.rs`

## Symptom

After `LSET key 0 DELETED` and `LREM`, or `LSET` and a pop or trim, a restore put the original element back, and exited 0.

## Cause

The entry named the new value, and the restore looked only for entries of the values in the snapshot.

## Fix

The same as for [the trims of a list with repeated values](restore-undoes-list-trims.md): the list is left as `ambiguous`, and the exit status is 1. It uses the entry that accompanies every removal from the key.

## Cost

See there.
