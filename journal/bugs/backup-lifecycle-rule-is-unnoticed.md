# A lifecycle rule that was added to the backup's bucket was never noticed

- ID: 0.3/assumptions-5
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `each_pass_checks_the_lifecycle_rules_of_the_backup` in `crates/tierkv/tests/process/backup/settings.rs`

## Symptom

A rule archived the backup's tables beside `backup --follow`. Passes still reported every write, and after a promotion every read failed.

## Cause

The command checked the rules only at its start, and a pass does not read copied objects again.

## Fix

Each pass checks the rules first, and fails on a harmful one, so that `TierkvBackupLate` fires.

## Cost

One request for each pass. While the rule exists, nothing is copied, and receipts wait.
