# After a delete of over 65,536 fields, an import dropped the whole row

- ID: t-operator-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `deletion_of_many_fields_drops_only_those_fields` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

The import exited with status 0, and fields that were never deleted were missing.

## Cause

To bound a batch, the further fields of a transaction were recorded as a delete of the key.

## Fix

Every field gets its entry. The entries count towards the limit on the bytes of one transaction, which refuses it whole.

## Cost

Such a delete needs more of the write queue and of its thread's time. In a tester's run, an `HDEL` of a million fields raised the node's peak memory to 936 MB, against 336 MB before.
