# A restore revived, without a TTL, a value that had expired

- ID: 0.3/restore-4
- State: fixed; for a bulk import only after `tierkv upgrade`
- Found by: an independent model tester of snapshots, drops and imports
- Test: `value_that_expired_under_the_ttl_of_its_replacement_stays_absent` in `tests/simulation/tests/simulation/restores.rs`, and `restore_revives_no_value_that_expired_under_an_ingested_ttl` in `crates/tierkv/tests/process/bulk/ingest.rs`

## Symptom

After a snapshot, `SET key value PX 2000` ran. The key expired and was written again. A restore then exited 0, and the old value was back with no TTL. `PSETEX`, `COPY`, `RENAME` and imports did the same.

## Cause

Only the commands that change the TTL of an existing row added a restore entry. Without one, the states and the ledger equal those of an overwrite.

## Fix

The keyspace adds the entry wherever it stores a row with a TTL. `SET` does not load the old row, so an unknown TTL counts as longer. A replacement whose fields have TTLs adds an entry for its key.
An entry for each ingested row would have to stay in the owner's memory until the commit. So an ingest records only its earliest expiry time, in each barrier.

## Cost

While a snapshot exists, a blind write with a TTL below 7 days adds a ledger record. More overwrites need `--include-absent`: those whose TTL's class can have elapsed, and all of a namespace once a bulk-imported row has expired.
The writes of 0.3.0 have no such entries, so its snapshots stay exposed until they expire.
