# `migrate --compare` counted each extra key once for each node

- ID: test-scan-8
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `extra_key_is_counted_once_after_a_restart` in `crates/tierkv/tests/process/bulk/migration.rs`

## Symptom

It reported 300 extra keys instead of 100. No release had this bug.

## Cause

After a restart, the scan of each node lists all keys.

## Fix

`migrate` takes from each node's scan only the keys of that node's slots.

## Cost

None
