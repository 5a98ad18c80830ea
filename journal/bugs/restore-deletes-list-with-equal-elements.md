# A restore deleted a list instead of undoing its overwrites

- ID: 0.3/restore-6
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `list_is_left_unless_its_history_has_no_removal` in `tests/simulation/tests/simulation/restores.rs`, and `list_with_a_removal_is_never_changed` in `crates/tierkv-admin/src/restore/row.rs`

## Symptom

In the list `10 10 10`, `LSET` overwrote two elements and `RPOP` took the third. A restore removed the key, and exited 0.

## Cause

One ledger entry counted for every equal element.

## Fix

The same as for [the trims of a list with repeated values](restore-undoes-list-trims.md): the list is left as `ambiguous`, and the exit status is 1.

## Cost

See there.
