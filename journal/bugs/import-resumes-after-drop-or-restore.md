# An import that resumed after a drop or a restore reported all rows, and skipped most

- ID: 0.3/restore-2
- State: partly fixed; for a restore only after `tierkv upgrade`
- Found by: an independent model tester of snapshots, drops and imports, and by a review of the code
- Test: `import_resumes_only_if_no_restore_or_matching_drop_followed_its_start` and `bulk_import_does_not_resume_after_a_drop` in `crates/tierkv/tests/process/bulk/resuming.rs`; the expected failure `test_known_bug_import_that_resumes_after_a_restore_before_the_upgrade_fails` in `tests/known_bugs/test_upgrades.py`

## Symptom

An import was killed, and the operator removed its rows by a restore or a drop. The same command then printed "Imported 300000 rows" and exited 0, with 262,144 rows missing.

## Cause

A resumed import skips its finished chunks unless `TIERKV GENERATION` has changed. That counted only `FLUSHALL` and a new ledger floor.

## Fix

A second form of the command also returns the manifest's count of restores, and the last drop that can match the import's `--key-prefix`. The import compares both when it resumes, and a plain one also at its end.
A restore counts from its `BEGIN`, because it can remove exactly the rows that precede it. A refused bulk import aborts its ingests, which would block the new one.

Before `tierkv upgrade`, nothing counts restores. Refusing to resume would force a new import, which replaces the writes since the first start.
Resuming with exit status 1 was built and undone. An independent model tester showed that a job which repeats the command until it succeeds then replaced an acknowledged write, without any restore (0.3/import-check-1).

## Cost

The manifest has a new field, behind the feature `RestoreHistory`. Any restore fails the imports that are running or interrupted, whatever its prefix. So does any drop, for an import without `--key-prefix`.
