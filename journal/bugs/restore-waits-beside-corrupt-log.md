# Beside a corrupt log, a restore waits five minutes before it fails

- ID: 0.3/import-check-6
- State: open
- Found by: an independent model tester, with random damage
- Test: `test_known_bug_restore_does_not_repeat_a_step_that_fails_on_a_corrupt_log` in `tests/known_bugs/test_restores.py`

## Symptom

`restore --apply` waited 300 s, and exited 1 with `INDETERMINATE`. Only the node's log named the object. Once that was readable again, a second run was correct. 0.3.0 waits too.

## Cause

The owner answers a step of the ingest that fails on permanent damage with `INDETERMINATE`, which the tool repeats until its stall timeout.
In the test, that takes a corrupt log with a delete of a restored key. So the failing read is probably the commit's check of the deletion ledger.

## Fix

None was tried. Run `tierkv verify` before a restore.

## Cost

None
