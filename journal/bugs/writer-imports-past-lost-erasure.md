# After a repair has dropped an `ERASE`, the role `write` passes its block with `IMPORT`

- ID: 0.3/restore-check-6
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_writer_cannot_import_a_key_whose_erase_a_repair_has_dropped` in `tests/known_bugs/test_users.py`

## Symptom

The log with 40 erasures was lost, and `repair --drop-damaged` kept their blocks. A user with the role `write` got `CORRUPT` for `SET`, but restored the keys with `IMPORT ... ACCEPTLOST`, or with a claimed batch. The audit log had no line.

## Cause

`is_import_blocked` reads only the key's ledger entry, which is lost, and not the time of the lost erasures. Any writer can state that its source lies in the namespace's history.

## Fix

Not tried.
