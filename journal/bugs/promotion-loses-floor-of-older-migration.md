# A promotion loses the ledger floor of a migration that started on 0.3.0 nodes

- ID: 0.3/upgrade-check-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `inherited_migration_ends_without_the_backup_only_if_that_has_its_start` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

A migration started on 0.3.0 nodes after the last backup pass, and continued through their upgrade. It ended with a raised floor while the backup returned 503, and the backup was promoted before another pass.
The promoted cluster imported an older file that the former cluster had refused with `LOSTDELETES`, and a key that the source had deleted returned, in 3 of 3 runs.

## Cause

`close_migration` ignored the journal's error, and assumed that the start was journaled. An owner of 0.3.0 journals no start.

## Fix

A new owner journals the open migrations. The end of a run tolerates a failed upload only if the same owner has journaled them (Z4).

## Cost

A cutover fails while the backup has been down since an owner's takeover.
