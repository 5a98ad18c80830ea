# A read that waited for a commit could order a later write before an expiry

- ID: test-order-3
- State: fixed
- Found by: an independent model tester of the expiry fixes, and the simulation's histories of expiring rows
- Test: `read_that_waits_for_a_commit_does_not_move_a_later_write_before_an_expiry` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

One `HMGET` returned a field together with a later write. Another client saw that field expired without that write.

## Cause

The waiting read applied its start time to all queued versions of its keys. It thus used data as a queued request does, but recorded no dependency.

## Fix

A read includes only the batches up to the last one with an elapsed dependency. For each key whose versions that dependency does not cover, it records its own.

## Cost

None
