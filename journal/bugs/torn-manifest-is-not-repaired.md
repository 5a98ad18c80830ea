# A torn newest manifest blocked a namespace while `verify` passed and `repair` did nothing

- ID: operator-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `void_object_of_an_idle_namespace_is_reported_and_replaced` in `crates/tierkv-admin/tests/admin/void_manifest.rs`

## Symptom

The rollback guard refused the namespace, and `repair` had nothing to change.

## Cause

Both tools acted on a void object only if logs followed it, but the guard remembered its sequence number.

## Fix

`verify` reports a void object that no running owner replaces within 3 s. Plain `--apply` publishes both objects again, unless the object [counts as lost](repeated-repair-revives-deleted-key.md).

## Cost

`verify` also exits with status 1 after a crash behind a torn swap, until the next takeover or repair.
