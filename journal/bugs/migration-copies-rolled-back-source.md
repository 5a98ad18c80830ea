# `migrate --resume` restores followed deletes if the source has returned to an older state

- ID: test-endpoint-6
- State: open
- Found by: an independent model tester of the first fixes
- Test: `resume_from_an_older_copy_of_the_source_restores_no_followed_delete` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

After the source restarts from an older RDB file, a resumed migration copies its deleted keys again, with status 0.

## Cause

A mirror ignores all mirrored entries, also those from an earlier process of the source.

## Fix

None yet; the test is an expected failure.
An entry could hold a digest of the source's `run_id`, and apply to any other. That was not attempted.

## Cost

None
