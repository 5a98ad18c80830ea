# A copy with the address of the source writes the original's journal

- ID: 0.3/backup-check-1, 0.3/export-check-3
- State: partly fixed; no fix exists for the rest
- Found by: an independent model tester of the fixes after 0.3.0
- Test: `tests/simulation/tests/simulation/backups/sources.rs`; `test_copy_from_before_the_last_pass_leaves_the_journal_unchanged` and the expected failure `test_known_bug_copy_at_an_equal_address_leaves_the_journal_unchanged` in `tests/known_bugs/test_backups.py`

## Symptom

A copy of the bucket had the source's URL on another server. A `DEL` on the copy entered the original's journal, and the promotion deleted that key.

## Cause

`is_source_store` accepted an equal URL if the record had no endpoint, or an equal one. The record has none on Amazon S3, and if 0.3.0 started the backup with `AWS_ENDPOINT_URL`. One endpoint, such as `minio:9000`, can name different servers in two networks.

## Fix

Each pass adds a numbered marker to the source, and then to the backup (Z9). A bucket without the backup's last number is refused, by nodes when they connect and after each pass, and by the tools. With `--follow`, that is 20 s after the copy was taken.

Until that pass, the copy has the source's address and bytes, as the source has after a restart of its server, so nothing can refuse only the copy. A pass that runs on the copy first makes the original the outdated one.
Markers that nodes add were rejected: a copy's node could then lock the original out without any command.

## Cost

A pass makes three uploads and eight listings more, and fails at its end if the source takes no upload. Each node makes four listings after each pass.
A bucket that was restored from an old copy counts as a copy. `--forget` on a copy at an equal address waits up to 45 s for a pass of the original.

At first, `--forget` detached the backup from such a bucket. A model tester showed that a restored source then left the fence open, and its later deletes returned (0.3/promotion-check-1).

## After a repair of the copy

An independent model tester found that `repair --accept-rollback` on such a copy made it the backup's source (0.3/export-check-3). Its deletes entered the journal, and after its first pass the original's deletes got `INDETERMINATE`.

The repair cannot tell a copy from the restored original, so it now adds no marker; see `repaired_copy_from_before_the_last_pass_changes_nothing_in_the_backup` in `tests/simulation/tests/simulation/backups/lost_writes.rs`.
The restored original gets `INDETERMINATE` for deletes until its backup is destroyed and forgotten. No pass could have continued that backup anyway, unless the rollback lost no write. In that case `backup --accept-new-endpoint` resumes it.
