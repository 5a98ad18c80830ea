# A promotion loses the ledger floor of a migration that started on 0.3.0 nodes

- ID: 0.3/upgrade-check-1
- State: open; a remainder of [the lost floor](promotion-loses-migration-floor.md), since its fix lets a cutover succeed while the backup is down
- Found by: an independent model tester of the fixes
- Test: none that is dependable yet

## Symptom

A migration started on 0.3.0 nodes after the last backup pass, and continued through their upgrade. It ended with a raised floor while the backup returned 503, and the backup was promoted before another pass.
The promoted cluster imported an older file that the former cluster had refused with `LOSTDELETES`, and a key that the source had deleted returned, in 3 of 3 runs.

## Cause

`close_migration` ignores the journal's error, and assumes that the start was journaled. An owner of 0.3.0 journals no start.

## Fix

Not tried. Run no `migrate` while the nodes are upgraded.
