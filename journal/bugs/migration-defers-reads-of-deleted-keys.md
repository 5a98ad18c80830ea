# `migrate` read ambiguous keys 5 s late, and missed their deletes

- ID: p-tools-3
- State: fixed
- Found by: an independent model tester of the fixes to the operator's tools
- Test: `ambiguous_event_delays_no_read_of_a_deleted_state` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

With 480 namespaces, the source deleted a field and wrote it again 1.5 s later. After a clean cutover, `import --accept-lost-deletes` of an older file restored about 225 of 300 deleted values. An `HDEL` of one field counted for its whole key as often.

## Cause

It was a regression of [the floor's rate limit](migration-floor-misses-later-deletes.md). A key with ambiguous events was not read until the next raise, so its deleted state was never seen.

## Fix

Every changed key is read and sent in the next round. If the rate limit forbids a raise before its row, only the raise after the row happens. That raise runs in its own thread, so it delays no read.

Keeping the rows until the raise would need a queue of all versions of each key, and a copy could expire before its delete applies.

## Cost

The floor can lag behind an applied row, so z-tools-1 is only partly fixed. A raise before a row, which happens only after a time without ambiguous events, and the raise before the cutover message still block the reads while they run.
