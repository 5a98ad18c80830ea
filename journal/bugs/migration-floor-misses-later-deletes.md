# Without a clean cutover, the migration floor covered only the first hidden delete

- ID: z-tools-1
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `floor_covers_a_later_hidden_delete_before_its_row_applies`, `floor_rises_again_above_a_copy_that_precedes_the_row_of_a_hidden_delete`, `failed_migration_raises_and_prints_the_floor` and `rate_limit_of_the_floor_defers_a_raise_and_loses_none`, and the expected failure `floor_covers_a_hidden_delete_after_a_kill_during_the_rate_limit`, in `crates/tierkv/tests/process/bulk/migration_deletes.rs`; `MigrationRowBeforeFloor` and `MigrationRaisesOnlyAtFirstEvent` in `tests/model/src/ledger.rs`

## Symptom

A key expired in the source. Later a copy was taken, and another key was deleted with `EXPIRE key 0`. If `migrate` then failed, was killed or was still running, an import of that copy restored the key with status 0.

## Cause

[The floor](migration-records-false-deletes.md) rose only after the first ambiguous event and at a clean cutover.

## Fix

- Before it sends a chunk, `migrate` raises the floor of each namespace that has an ambiguous row in it, if the rate limit allows it and no earlier row waits for a raise. `--resume` raises all floors before its first row.
- The next raise includes those namespaces in either case, because an export of the cluster holds the deleted data until the row applies. So it does for the rows that `--resume` scans.
- An exit with an error raises and prints all floors too.

A raise delays the next one by 50 ms for each namespace, at most 5 s, and at least 3 s during the scan. The cutover and its message do not wait for the delay.

## What remains

During the delay a row applies before its raise. A kill before that raise leaves its hidden delete uncovered until `--resume`, and an import beside a running `migrate` is accepted meanwhile.
Under constant expiries that holds for the last 5 s, plus the time of two raises and of one round.

The first fix deferred the ambiguous keys until the raise, which [lost ledger entries](migration-defers-reads-of-deleted-keys.md) without any fault. A floor ahead of the clock would close the window, but needs a change to `RAISEFLOOR` and a longer cutover.

## Cost

One run each of debug builds on 5 cores, with `tierkv dev --nodes 1` at S3's latency, 400,000 keys and about 2,000 expiries/s:
the PUTs/s after the first copy rose from 25 to 47 with 9 namespaces, and from 36 to 197 with 480. That was measured with the first fix, which had the same rate limit.

If the cluster cannot commit, an exit with an error takes up to four minutes longer.

A killed `migrate` covers no event whose row it had not applied, as it records no such `DEL`. Nor does it cover an export of the cluster that started while a row's commit was stalled, if the kill precedes the second raise. `--resume` covers both.
