# Slow log uploads of some namespaces fail writes to the node's other namespaces

- ID: slow-prefix
- State: open
- Found by: an independent model tester of the cluster's fixes
- Test: `slow_log_uploads_of_two_namespaces_fail_no_write_to_another` in `crates/tierkv-server/tests/server/slow_stores.rs` (expected to fail)

## Symptom

The store delays the log uploads of two namespaces by 3.5 s during a backfill. Large writes to other namespaces then get `INDETERMINATE`, also with `0be3725`. No answer is wrong.

Small writes beside them timed out in four of six runs, and in none of five with `0be3725`.

## Cause

All logs from 256 KiB share one upload window, in order of arrival, so a stream's log waits behind the slow ones. Small writes in that stream probably wait with it.
Why they do so more often since [the changes for slow links](writes-time-out-after-outage.md) was not diagnosed.

## Fix

Those changes at first also answered `OOM` to the small writes, because slow commits counted as the backlog of an outage. That now needs an outage.
For the timeouts no fix was tried. A window of its own for the stream would separate it from direct commits.

## Cost

None.
