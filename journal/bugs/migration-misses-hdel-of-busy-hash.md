# `migrate` missed `HDEL`s of a busy hash

- ID: u-operator-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `removal_during_the_read_of_its_key_counts_exactly` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

A later import of older data restored the deleted fields.

## Cause

After 8 deferrals, the [fix for false deletes](migration-records-false-deletes.md) copied the key and discarded the `hdel` events of its read. A field that was never copied then got no ledger entry.

## Fix

A key is deferred with its events until one of its reads overlaps no removal, or until the cutover. The events are now also received before each pipeline, so only a removal during that pipeline defers a key.

## Cost

One more round trip for 500 keys. A key with a removal during every read is copied only at the cutover, and its events are lost if `migrate` is killed before that.
