# `migrate` records no delete if the key's copy has expired or expires within a second

- ID: test-last-1, test-last-2, t-operator-10
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `delete_counts_whatever_the_state_of_its_copy`, `delete_before_a_resume_counts_if_its_copy_has_expired` and `killed_resume_refuses_older_imports_but_no_later_migration` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

An import of older data restored the deleted key or field. It did in every trial of these cases, and in none with a longer TTL:

- The source runs `DEL` or `HDEL` 900 ms before the key's expiry, also if it renews the TTL just before or afterwards (test-last-1).
- The source runs `PERSIST` and `DEL` while `migrate` is down, and the copy expires before `--resume` (test-last-2).

So it did, with any TTL, if the source deleted a key or field and wrote it again before the next read (t-operator-10).

## Cause

To avoid [false deletes](migration-records-false-deletes.md), `mirror_row` ignored a copy that was absent or about to expire. It then also skipped the comparison of fields.

## Fix

The source's events now decide, which fixes the first case, and a rewrite while `migrate` runs. Between two runs, a delete and a rewrite look like an overwrite, unless a string becomes a hash. `--resume` records each copy that it removes, whatever its TTL.

The other deletes between two runs cannot be recorded. The source keeps no record of a deleted key, and compaction drops the expired copy, so at `--resume` neither side has even the key's name.
So `--resume` raises a floor in every namespace, before its first round and at its end, and an import of older data gets `LOSTDELETES`.

It is a second floor, which mirrored rows ignore. With the ordinary one, the next `--resume` would need either a later source time, which copies keys that were erased in tierkv, or `ACCEPTLOST`, which hides a rollback.

## Cost

After a `--resume`, an import of any keys needs a source time after the cutover, or `--accept-lost-deletes`, with which such a key does return. All nodes must be upgraded first.
The cutover takes two more swaps for each namespace, and up to `max_clock_skew` + 1 s until the floor has passed. See also [the other bug](migration-records-false-deletes.md).
