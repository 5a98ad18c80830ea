# `migrate` records no delete if the key's copy has expired or expires within a second

- ID: test-last-1, test-last-2, t-operator-10
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `delete_counts_whatever_the_state_of_its_copy` and the expected failure `delete_before_a_resume_counts_if_its_copy_has_expired` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

An import of older data restored the deleted key or field. It did in every trial of these cases, and in none with a longer TTL:

- The source runs `DEL` or `HDEL` 900 ms before the key's expiry, also if it renews the TTL just before or afterwards (test-last-1).
- The source runs `PERSIST` and `DEL` while `migrate` is down, and the copy expires before `--resume` (test-last-2).

So it did, with any TTL, if the source deleted a key or field and wrote it again before the next read (t-operator-10).

## Cause

To avoid [false deletes](migration-records-false-deletes.md), `mirror_row` ignored a copy that was absent or about to expire. It then also skipped the comparison of fields.

## Fix

The source's events now decide, which fixes the first case, and a rewrite while `migrate` runs. Between two runs, a delete and a rewrite look like an overwrite, unless a string becomes a hash. `--resume` records each copy that it removes, whatever its TTL.

The second case has no exact fix. The source keeps no record of a deleted key, and compaction drops the expired copy, so at `--resume` neither side has even the key's name.
Both are in the same state as if the key had expired, or had been deleted before the first run. Only a rule for all keys could cover it: raising the ledger's floor at each start of `migrate`.
That was not built. It would refuse every earlier export of the cluster and every import without a source time, and `--accept-lost-deletes` would then restore the key all the same.

## Cost

See [the other bug](migration-records-false-deletes.md).
