# `migrate` ignored the source's other databases

- ID: test-tools-12
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `source_with_several_databases_must_name_one` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

Their keys were neither copied nor reported.

## Cause

Only the default database was read.

## Fix

`migrate` refuses a source with keys outside database 0, unless the URL names a database.

## Cost

None
