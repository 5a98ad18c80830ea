# After a `FLUSHALL`, `migrate` copied nothing and reported all keys as copied

- ID: bulk-17
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `dropped_rows_are_reported_before_the_cutover` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

Only the comparison showed it, after the writers were stopped.

## Cause

The outcomes of the rows were discarded.

## Fix

`migrate` stops at a row that a `FLUSHALL` drops, and counts other dropped rows in its cutover message.

## Cost

None
