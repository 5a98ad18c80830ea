# `SET`s were refused when the backup's store began to hang

- ID: 0.3/backup-21
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `delete_fails_before_the_timeout_of_the_writes_behind_it_if_the_backup_hangs` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

In a pipeline with deletes, about 450 of 3,599 `SET`s got `UNAVAILABLE`.

## Cause

The first delete waited for the journal's upload timeout, which equals `write_timeout`. The writes behind it had timed out by then.

## Fix

Replies stop waiting for an upload after two thirds of `write_timeout`, unless the last one took half as long. A first version lacked that condition, and a tester showed that it failed every delete with a steadily slow backup. The upload continues, because a shorter timeout would never store a large one.

## Cost

A delete whose upload suddenly takes 2 to 3 s now gets `INDETERMINATE`.
