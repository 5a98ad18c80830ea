# `--trust-logs` restored erased keys if a stream had lost its oldest logs

- ID: test-repair-2
- State: fixed
- Found by: an independent model tester of the fixes to repair
- Test: `namespace_without_a_stored_batch_in_a_lost_stream_is_uncertain` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

With both stream manifests and the first logs lost, a namespace without a later batch showed older values, with status 0.

## Cause

Every log before the first stored one counted as collected garbage.

## Fix

Those logs count as lost, unless the operator accepts a rollback.

## Cost

If both manifests of a stream are lost, an attached namespace with no batch in its stored logs returns `CORRUPT`, also if it had flushed all of them.
