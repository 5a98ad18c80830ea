# A copy with the address of the source writes the original's journal

- ID: 0.3/backup-check-1
- State: open
- Found by: an independent model tester of the fixes after 0.3.0
- Test: the expected failure `test_known_bug_copy_at_an_equal_address_leaves_the_journal_unchanged` in `tests/known_bugs/test_backups.py`

## Symptom

A copy of the bucket had the source's URL on another server. A `DEL` on the copy entered the original's journal, and the promotion deleted that key.

## Cause

`is_source_store` accepts an equal URL if the record has no endpoint, or an equal one. The record has none on Amazon S3, and if 0.3.0 started the backup with `AWS_ENDPOINT_URL` and no later `backup` has run. One endpoint, such as `minio:9000`, can name different servers in two networks. The test has the equal endpoint.

## Fix

Not tried. A copy has all objects of the source, so only a value that changes in both the source and the backup could distinguish them. [Copies at other addresses](copy-of-bucket-uses-original-backup.md) are refused.
