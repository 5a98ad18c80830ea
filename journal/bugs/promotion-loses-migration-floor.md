# A promotion lost a migration's ledger floor

- ID: 0.3/leads-12
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `promotion_keeps_an_open_migration_and_the_floor_of_a_closed_one` in `tests/simulation/tests/simulation/backups.rs`; `test_promotion_keeps_the_ledger_floor_of_a_migration` in `tests/known_bugs/test_imports.py`

## Symptom

A migration between two passes raised the floor. After a promotion, an import that the old cluster had refused restored a field that the migration's source had deleted.

## Cause

The start and the end of a migration changed only the manifest, and did not wait for the journal.

## Fix

Both journal the open migrations and the floor, as a drop does (Z4), and a promotion applies the latest entry. 0.3.0 ignores the new field.

## Cost

One journal upload for each namespace at a migration's start and end. The start and `--abort` fail while the backup is down.
At first the cutover failed too, after 120 s (0.3/cluster-check-2). It now succeeds, and a promotion before the upload finds the migration open. Test: `migration_ends_while_the_backup_is_down_and_stays_open_in_it`.
