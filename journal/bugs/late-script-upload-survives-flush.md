# A late upload to the backup revives a flushed script

- ID: 0.3/backup-check-6
- State: open
- Found by: an independent model tester of the fixes after 0.3.0
- Test: the expected failure `test_known_bug_late_upload_of_a_flushed_script_is_deleted` in `tests/known_bugs/test_backups.py`

## Symptom

One PUT of a script to the backup applied 12 s late, after `SCRIPT FLUSH` and a pass. No later pass deleted it, and `EVALSHA` ran it after a cutover. 0.3.0 does the same.

## Cause

`copy_scripts` deletes scripts only while the generations of the two buckets differ. Otherwise it assumes that the source has lost them.

## Fix

Not tried.
