# The work limit stopped `tierkv import`, and refused cheap transactions

- ID: test-repair-3
- State: fixed
- Found by: an independent model tester of the new request limits
- Test: `many_updates_of_a_large_hash_are_imported_in_order` in `crates/tierkv/tests/process/bulk/large_transactions.rs`

## Symptom

A file with 5,000 updates of one hash of 1.3 MB could not be imported. 20,000 `HINCRBY`s of one hash were refused, although they take 10 ms. No release had this fault.

## Cause

The importer did not split a refused transaction, and [the limit](long-transaction-stalls-thread.md) counted the whole row for a change in place.

## Fix

The importer halves a transaction that exceeds the work or size limit, with request IDs that a rerun derives again. A change in place counts only if it moves bytes, and `HSCAN` counts more for a long pattern. Smaller transactions for every import were rejected, because the importer cannot know the sizes of the stored rows.

## Cost

Each refused attempt takes about a second, and the IDs of the halves are kept forever. The first version of this fix let [a resumed import repeat a split transaction](resumed-import-repeats-split-transaction.md), so each split now also writes the state file.
