# After `--trust-logs` gave up a gap in a stream, the rollback guard still refused the namespace

- ID: test-repair-5
- State: fixed
- Found by: an independent model tester of the fixes to repair
- Test: `uncertain_namespace_passes_the_rollback_guard` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

Even `ERASE` got `UNAVAILABLE`, and another repair had nothing to change.

## Cause

The batches behind the gap no longer counted in the commit sequence, which was then below the remembered one.

## Fix

The repair raises the sequence as for a rollback. That shows no older value, because the whole namespace is uncertain.

## Cost

None
