# A backup that was forgotten while unreachable can be promoted without the later deletes

- ID: 0.3/backup-check-7
- State: open
- Found by: an independent model tester of the fixes after 0.3.0
- Test: the expected failure `test_known_bug_backup_that_was_forgotten_while_unreachable_is_not_promoted` in `tests/known_bugs/test_backups.py`

## Symptom

`backup --forget` detached an unreachable backup, and a later `DEL` was acknowledged. Once that bucket was back, `promote` succeeded "with every acknowledged delete", and the deleted key was readable.

## Cause

Only the source records the detachment. The backup's fence stays open, and `promote` reads only the backup.

## Fix

None yet. The outputs of `--forget` and of `promote` now both name this case. A refusal needs the source's record, which is usually lost when a backup is promoted, or nodes that close the fence once the bucket answers.
