# A pass fails on a crashed cluster whose record has changed

- ID: 0.3/backup-check-5
- State: fixed; only after `tierkv upgrade`
- Found by: an independent model tester of the fixes for the backup
- Test: `pass_copies_a_crashed_cluster_whose_settings_have_changed` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

After all nodes were killed and `configure` had run, `backup` failed after 128 s.

## Cause

A pass [waits for every owner to adopt the record](deletes-go-to-former-backup-server.md), which may name another server of the backup. It cannot tell which change the owner lacks.

## Fix

With the feature `BackupRevision`, the cluster record has the revision in which the backup's location last changed, and a pass waits only for that one (Z1). A limit on the wait had [let deletes return](repeated-backup-move-loses-deletes.md).

## Cost

One field of the cluster record. After a change of the location itself, a crashed cluster still needs its nodes started or forgotten.
