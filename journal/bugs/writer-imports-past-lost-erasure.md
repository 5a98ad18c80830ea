# After a repair has dropped an `ERASE`, the role `write` passes its block with `IMPORT`

- ID: 0.3/restore-check-6
- State: fixed
- Found by: an independent model tester
- Test: `imported_row_passes_a_dropped_erase_only_for_an_admin` in `crates/tierkv-admin/tests/admin/erase_blocks.rs`; `test_writer_cannot_import_a_key_whose_erase_a_repair_has_dropped` in `tests/known_bugs/test_users.py`

## Symptom

The log with 40 erasures was lost, and `repair --drop-damaged` kept their blocks. A user with the role `write` got `CORRUPT` for `SET`, but restored the keys with `IMPORT ... ACCEPTLOST`, or with a claimed batch. The audit log had no line.

## Cause

The filter read only the key's ledger entry, which was lost, and an imported row skipped the check of other writes. Any writer can state that its source lies in the namespace's history.

## Fix

An imported row that creates such a key gets `CORRUPT`, as any write does (B7), unless its user has the role `admin`. The entry node passes that to the owner.

The first version required `RESTOREERASED` instead, and so also stopped an admin's `import --accept-lost-deletes` after a repair.

## Cost

One flag of a forwarded command. An entry node of 0.3.0 omits it, so its writers still pass. An admin's import of such a key has no audit line.
