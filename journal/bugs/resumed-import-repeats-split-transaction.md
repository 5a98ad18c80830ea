# A resumed import repeated a split transaction over an acknowledged write

- ID: test-final-2
- State: fixed
- Found by: an independent model tester of the last fixes
- Test: `resumed_import_does_not_repeat_a_split_transaction` in `crates/tierkv/tests/process/bulk/large_transactions.rs`

## Symptom

The importer split and applied 4,096 updates of a 1.3 MB hash, and was killed before the chunk ended. A client shrank the hash and wrote a field. The rerun restored the field's imported value. No release had this bug.

## Cause

The cluster records only the request IDs of [the halves](work-limit-stops-import.md). The rerun sent the whole transaction, which now met the work limit, and whose ID was unused.

## Fix

The importer records each split in its state file before it sends a half, and a rerun sends only the halves of a recorded transaction. Giving one half the whole transaction's ID was rejected: with the first half, `APPLIED` would skip the second; with the second, a kill between them would repeat the first.

## Cost

One durable write of the state file for each split, and a new optional field in that file.
