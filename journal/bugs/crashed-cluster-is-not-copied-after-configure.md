# A pass fails on a crashed cluster whose record has changed

- ID: 0.3/backup-check-5
- State: open
- Found by: an independent model tester of the fixes for the backup
- Test: `known_bug_pass_copies_a_crashed_cluster_whose_settings_have_changed` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

After all nodes were killed and `configure` had run, `backup` failed after 128 s.

## Cause

A pass [waits for every owner to adopt the record](deletes-go-to-former-backup-server.md), which may name another server of the backup. It cannot tell which change the owner lacks.

## Fix

None yet; start or forget the nodes first. A limit on the wait let deletes return. Storing the revision of the last change of location would end it safely.
