# A restore undid the trims and pops of a list with repeated values

- ID: 0.3/restore-5
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `list_is_left_unless_its_history_has_no_removal` in `tests/simulation/tests/simulation/restores.rs`, and `list_with_a_removal_is_never_changed` in `crates/tierkv-admin/src/restore/row.rs`

## Symptom

All elements of a capped list were trimmed while equal ones were pushed. A restore brought the old list back, and exited 0.

## Cause

A ledger entry names an element by its value. The restore took an equal current element for the old one.

## Fix

A value identifies no element, so a restore never changes the elements of a list that has any entry of a removal or a trim (K8). It reports `deleted` if the list is the snapshot's without some elements, each with an entry of its own.
Otherwise it reports the new outcome `ambiguous`, and exits 1. A list with only overwrites and inserts is restored as before.

## Cost

Queues and capped lists are no longer restored. An export of the snapshot still has them.
