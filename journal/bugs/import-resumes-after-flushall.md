# An import that resumed after `FLUSHALL` skipped most rows

- ID: bulk-8
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `import_resumes_only_if_no_flushall_followed_its_start` in `crates/tierkv/tests/process/bulk/resuming.rs`; `bulk_import_does_not_resume_after_flushall` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

It reported all rows, with status 0.

## Cause

Recorded chunks and committed job IDs outlive a `FLUSHALL`.

## Fix

An import refuses to resume after a `FLUSHALL`, a rollback or dropped damage.
It records each namespace's `TIERKV GENERATION`. A comparison of times was rejected, because it cannot tell a `FLUSHALL` just before the start from one just after.

## Cost

An import needs every namespace to be available, on nodes of this release.
