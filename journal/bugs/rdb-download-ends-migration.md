# A download of the source's RDB file ended a migration

- ID: test-restore-6
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `download_of_an_rdb_file_is_no_failover` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

`migrate` reported a lost replica. No release had this bug.

## Cause

Such a client is listed as a replica with port 0.

## Fix

`migrate` ignores replicas without a port.

## Cost

None
