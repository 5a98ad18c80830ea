# An import restored fields that `MULTI`, `DEL`, `HSET`, `EXEC` had removed

- ID: K23
- State: fixed
- Found by: the project's own review; an independent model tester reproduced it
- Test: `transaction_sees_its_own_deletions_and_a_rewrite_keeps_their_entries` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

After that transaction, an import of an older copy merged the removed fields back in. The same commands without `MULTI` kept them out.

## Cause

A write cancelled the ledger entry of an earlier `DEL` in its transaction, so that replacing a row would not count as deleting it.

## Fix

The entry stays. Recording only the fields that the transaction removed was rejected: an older copy can hold fields that the live row lacks, as when a delete precedes a backfill.

## Cost

Each replaced row has a ledger entry of 48 bytes, and an import drops that row from a source that is older or has no time.
