# A restore revived, without a TTL, a value that had expired

- ID: 0.3/restore-4
- State: fixed; for a bulk import only after `tierkv upgrade`
- Found by: an independent model tester of snapshots, drops and imports
- Test: `value_that_expired_under_the_ttl_of_its_replacement_stays_absent` in `tests/simulation/tests/simulation/restores.rs`, and `restore_revives_no_value_that_expired_under_an_ingested_ttl` in `crates/tierkv/tests/process/bulk/ingest.rs`; the expected failure `test_known_bug_restore_revives_no_value_that_a_bulk_import_expired_before_the_upgrade` in `tests/known_bugs/test_upgrades.py`

## Symptom

After a snapshot, `SET key value PX 2000` ran. The key expired and was written again. A restore then exited 0, and the old value was back with no TTL. `PSETEX`, `COPY`, `RENAME` and imports did the same.

## Cause

Only the commands that change the TTL of an existing row added a restore entry. Without one, the states and the ledger equal those of an overwrite.

## Fix

The keyspace adds the entry wherever it stores a row with a TTL. `SET` does not load the old row, so an unknown TTL counts as longer. A replacement whose fields have TTLs adds an entry for its key.
An entry for each ingested row would have to stay in the owner's memory until the commit. So an ingest records only its earliest expiry time, in each barrier.

That field needs `tierkv upgrade`, because an owner of 0.3.0 would drop it. Refusing bulk rows with a TTL until then would stop the regular loads of a cluster with scheduled snapshots, and its snapshots would still lack the entries of 0.3.0's writes.
Counting every key of such a snapshot as expired would make its restore undo no overwrite without `--include-absent`, which lifts this rule too.

## Cost

While a snapshot exists, a blind write with a TTL below 7 days adds a ledger record. More overwrites need `--include-absent`: those whose TTL's class can have elapsed, and all of a namespace once a bulk-imported row has expired.
The writes of 0.3.0 have no such entries, so its snapshots stay exposed until they expire.
