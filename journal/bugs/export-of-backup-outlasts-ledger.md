# An export of a backup older than `ledger_retention`, at the cluster's own URL, restores deleted keys

- ID: test-damage-3
- State: open
- Found by: an independent model tester of the first fixes
- Test: `recent_export_of_a_batch_older_than_the_retention_restores_nothing` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

Keys whose `DEL` entries have passed the retention return, with status 0.

## Cause

The floor is compared with the time of the export, and nothing compares its batch with the dropped entries.

## Fix

None yet; the test is an expected failure.
The manifest would need the highest batch of a dropped entry. That was not attempted.

## Cost

None
