# A restore put back a popped element after the push of an equal one

- ID: 0.3/outside-7
- State: fixed
- Found by: an independent model tester who used the product from outside
- Test: `list_is_left_unless_its_history_has_no_removal` in `tests/simulation/tests/simulation/restores.rs`, and `list_with_a_removal_is_never_changed` in `crates/tierkv-admin/src/restore/row.rs`

## Symptom

The snapshot had `10 20 10 30`. After `LPOP` and `RPUSH 10`, a restore wrote `10 20 10 30`, and exited 0.

## Cause

The restore matched elements by value, and checked their order only if the list had become shorter.

## Fix

The same as for [the trims of a list with repeated values](restore-undoes-list-trims.md): the list is left as `ambiguous`, and the exit status is 1.

## Cost

See there.
