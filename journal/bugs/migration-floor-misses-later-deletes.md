# Without a clean cutover, the migration floor covered only the first hidden delete

- ID: z-tools-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `floor_covers_a_later_hidden_delete_before_its_row_applies`, `floor_rises_again_above_a_copy_that_precedes_the_row_of_a_hidden_delete`, `failed_migration_raises_and_prints_the_floor` and `rate_limit_of_the_floor_defers_ambiguous_rows_and_loses_none` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`; `MigrationRowBeforeFloor` and `MigrationRaisesOnlyAtFirstEvent` in `tests/model/src/ledger.rs`

## Symptom

A key expired in the source. Later a copy was taken, and another key was deleted with `EXPIRE key 0`. If `migrate` then failed, was killed or was still running, an import of that copy restored the key with status 0.

## Cause

[The floor](migration-records-false-deletes.md) rose only after the first ambiguous event and at a clean cutover.

## Fix

- Before it sends a chunk, `migrate` raises the floor of each namespace that has an ambiguous row in it. `--resume` raises all floors before its first row.
- The next raise includes those namespaces again, because an export of the cluster holds the deleted data until the row applies. So it does for the rows that `--resume` scans.
- An exit with an error raises and prints all floors too.

A raise delays the next one by 50 ms for each namespace, at most 5 s, and at least 3 s during the scan. Meanwhile the keys with ambiguous events wait, and all others are copied.
One pass then takes all waiting keys, however many, so the copy cannot fall further behind. The cutover and its message do not wait for the delay.

A floor ahead of the clock would need no waiting keys, but a change to `RAISEFLOOR` and a longer cutover.

## Cost

One run each of debug builds on 5 cores, with `tierkv dev --nodes 1` at S3's latency, 400,000 keys and about 2,000 expiries/s:

| Namespaces | | First copy, s | PUTs/s afterwards | Median lag of an ambiguous change, s | Median and highest lag of others, s |
|---|---|---|---|---|---|
| 9 | Before | 15 | 25 | 0.4 | 0.3, 0.8 |
| 9 | After | 13 | 47 | 0.7 | 0.3, 0.7 |
| 480 | Before | 28 | 36 | 0.3 | 0.4, 1.2 |
| 480 | After | 27 | 197 | 6.6 | 0.2, 2.0 |

If the source refuses `CONFIG`, every change except the delete of a key is ambiguous. A key that waits collects more events, so a removal of unknown cause, which counts as a delete, is more likely.
If the cluster cannot commit, an exit with an error takes up to two minutes longer.

A killed `migrate` covers no event whose row it had not applied, as it records no such `DEL`. Nor does it cover an export of the cluster that started while a row's commit was stalled, if the kill precedes the second raise. `--resume` covers both.
