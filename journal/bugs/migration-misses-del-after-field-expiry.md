# `migrate` ignored a `DEL` that directly followed the expiry of one field of its hash

- ID: x-operator-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `del_after_a_field_expiry_counts_unlike_the_expiry_of_the_last_field` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

A pipeline on Valkey expired one field, deleted the key and wrote it again. An import of an older file then restored the deleted value, for 10 of 10 keys.

## Cause

The expiry of a hash's last field sends `hexpired` and `del` too, so `migrate` ignored that `del`.

## Fix

The pair counts as an expiry of the key. So its earlier copy is removed before the new one is written, and that is a delete if some field of the copy had over a second left.
Without such a copy the two cases look alike, and [the migration floor](migration-misses-deletes-near-expiry.md) refuses the import.

## Cost

One more row for each hash that loses its last field by expiry and is written again in the same round.
