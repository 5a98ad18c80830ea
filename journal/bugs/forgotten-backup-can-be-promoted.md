# A backup that was forgotten while unreachable can be promoted without the later deletes

- ID: 0.3/backup-check-7
- State: partly fixed; no fix exists for the rest
- Found by: an independent model tester of the fixes after 0.3.0
- Test: `node_closes_a_forgotten_backup_once_it_answers` in `tests/simulation/tests/simulation/backups/sources.rs`; `test_backup_that_was_forgotten_while_unreachable_is_not_promoted` and the expected failure `test_known_bug_forgotten_backup_that_outlives_its_source_is_not_promoted` in `tests/known_bugs/test_backups.py`

## Symptom

`backup --forget` detached an unreachable backup, and a later `DEL` was acknowledged. Once that bucket was back, `promote` succeeded "with every acknowledged delete", and the deleted key was readable.

## Cause

Only the source records the detachment. The backup's fence stays open, and `promote` reads only the backup.

## Fix

Each node keeps trying a former backup, and closes its fence as forgotten once it answers (Z10). `promote` also reads the source's record. Either evidence makes it refuse; `--accept-lost-deletes` proceeds as after a gap in every namespace.

A second model tester found two flaws, which are fixed. Nodes skipped a fence that a failed promotion had closed (0.3/promotion-check-6). A source that was restored from before the backup counted as having forgotten it (0.3/promotion-check-3).

The case remains if the source's nodes and bucket are gone before the backup returns. The backup then has the same bytes as if the source had been lost at the start of its outage, which is the case that a promotion exists for. `promote` names this risk whenever it cannot read the source.

## Cost

A promotion waits up to 5 s for a source that does not answer. Each node tries an unreachable former bucket every 5 s until that is forgotten.
