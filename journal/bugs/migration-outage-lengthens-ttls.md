# An outage during `migrate` lengthened TTLs

- ID: leads-26
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `outage_lengthens_no_ttl` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

Rows expired later than on the source, by the length of the outage.

## Cause

A TTL was added to the time of the row's import.

## Fix

`migrate` counts each TTL from the source's reply.

## Cost

None
