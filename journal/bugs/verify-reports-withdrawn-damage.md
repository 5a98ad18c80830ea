# `verify` reported damage that an owner had just withdrawn

- ID: erasure-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `withdrawn_damage_is_not_reported` in `crates/tierkv-admin/tests/admin/logs.rs`

## Symptom

After a lost log was copied back and its keys read right again, `verify` exited with status 1.

## Cause

The older manifest object still recorded the damage.

## Fix

Only the newest manifest's record counts. The objects that the older one names are still checked.

## Cost

None
