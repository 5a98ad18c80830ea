# An import stalled if the current rows of one slot exceeded the write queue

- ID: 0.3/restore-check-1
- State: fixed
- Found by: an independent model tester who checked the fixes of imports
- Test: `rows_whose_keys_have_deleted_fields_and_exceed_the_write_queue_are_imported` in `crates/tierkv/tests/process/bulk/large_transactions.rs`

## Symptom

200 small hashes with one tag were exported, lost a field each, and grew to 1 MB. Their import got `UNAVAILABLE` until it gave up. No release had this bug.

## Cause

[An earlier fix](import-removes-rewritten-members.md) made the owner load such keys. The importer sizes a transaction by its own rows, and repeats one that is unavailable.

## Fix

If several such keys of a request cannot be loaded, the owner refuses it with "split it". That follows the load of its request record, so it has not applied before.

## Cost

An outage that starts between the two rounds of loads splits a transaction needlessly.
