# A copy of the bucket wrote to the original's backup

- ID: 0.3/backup-1, 0.3/backup-2, 0.3/backup-3, 0.3/leads-9
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `copy_of_the_bucket_changes_nothing_in_the_backup` in `crates/tierkv/tests/process/backup/sources.rs`

## Symptom

Nodes on a test copy journaled their deletes to the production backup. Its promotion then revived keys that production had erased, or lost all keys after a `FLUSHALL` on the copy. A pass from the copy deleted production's journal, and confirmed production's erasures.

## Cause

A cluster and its backup knew each other only by IDs, and a copy has every stored ID.

## Fix

A node or pass uses the backup only if its own URL is the source in the backup's record (Z9). Endpoints can differ between nodes, so equal URLs with different endpoints are compared by a probe object. `--forget` on a copy changes only the copy's record.

## Cost

A node reads the backup's record when it connects. With another endpoint, it must reach the recorded one, or [wait for a pass](unreachable-source-endpoint-fails-deletes.md); `--accept-new-endpoint` replaces an address that no longer answers.
[A copy at an equal address](copy-at-equal-address-writes-journal.md) is recognized only after the source's next pass, and one that runs 0.3.0 never.
