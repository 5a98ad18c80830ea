# `backup --forget` on an unpromoted backup deleted its journal

- ID: 0.3/backup-4
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `forget_on_an_unpromoted_backup_keeps_its_journal` in `crates/tierkv/tests/process/backup/sources.rs`

## Symptom

The last step of an earlier promotion ran on a backup before its own promotion. It exited 0, and that promotion revived every journaled delete.

## Cause

A backup's record inherits the former buckets. Forgetting one deletes the own journal, which is garbage only after a promotion.

## Fix

`--forget` refuses a record that has a source.

## Cost

None.
