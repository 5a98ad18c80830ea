# Plain `repair --apply` gave up a lost stream, and erased keys returned

- ID: test-tools-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `repair_of_other_damage_does_not_give_up_a_lost_stream` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

A repair of harmless damage undid every commit of a missing stream, also after its objects were put back.

## Cause

A lost stream manifest did not count as a lost commit, so the repair ended the attachment with no batches.

## Fix

Such a namespace stays unchanged without `--trust-logs`. The command now also exits with status 1 while a namespace needs `--accept-rollback`.

## Cost

None
