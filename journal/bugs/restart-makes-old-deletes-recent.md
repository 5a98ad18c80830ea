# After an unreadable log, each restart made old deletes recent

- ID: test-restore-3
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `entry_that_a_takeover_flushed_keeps_its_published_time` in `crates/tierkv-engine/tests/engine/ledger_times.rs`

## Symptom

A restore dropped rewritten keys, with status 0.

## Cause

A provisional run and its rebuild stored entries without a time, and each owner assigned its own.

## Fix

Provisional runs store the times of their ledger entries, which stay in the manifest until the rebuild.
[Repair had the same fault](repair-makes-old-deletes-recent.md).

## Cost

A few more commit times in the manifest.
