# After `configure` shortened the erasure deadline, a paused bulk importer uploaded erased rows

- ID: t-operator-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `erasure_with_a_shortened_deadline_waits_until_no_builder_may_upload` in `crates/tierkv-engine/tests/engine/erasure.rs`

## Symptom

When the importer resumed after `complete`, an orphaned object held 50 of 50 erased values.

## Cause

The importer may upload for a sixteenth of the deadline that applied at its start. Erasure allowed only for a sixteenth of the current one.

## Fix

An ingest records its lifetime, and the manifest keeps the last-expiring ingest that ended without a commit. If that lifetime is longer than the current one, erasure waits for its end.

## Cost

If the deadline is shortened within that time of an unfinished bulk import, receipts stay pending for up to 21 hours by default. A longer deadline no longer extends an open ingest.
