# `migrate` missed the `HDEL` of a rewritten field if another field expired in the same round

- ID: x-operator-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `hdel_of_a_rewritten_field_counts_although_another_field_expires` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

Within one round the source deleted a field and wrote it again, and another field of the hash expired. An import of an older file then wrote the deleted value over the new one, for 50 of 50 keys.

## Cause

An `hdel` event names no field. The copy lost only the expired field, so the node took that for the deleted one.

## Fix

With both events in a round, the whole key counts as deleted. [The migration floor](migration-misses-deletes-near-expiry.md) also refuses the import, but `--accept-lost-deletes` overrides that.

## Cost

An import of older data drops the whole row of such a key, and reports it.
