# Slow log uploads of some namespaces fail writes to the node's other namespaces

- ID: slow-prefix
- State: fixed
- Found by: an independent model tester of the cluster's fixes
- Test: `slow_log_uploads_of_two_namespaces_fail_no_write_to_another` and `slow_log_uploads_of_two_namespaces_fail_no_direct_commit_of_another` in `crates/tierkv-server/tests/server/slow_stores.rs`

## Symptom

The store delays the log uploads of two namespaces by 3.5 s during a backfill. Large writes to other namespaces then get `INDETERMINATE`, also with `0be3725`. No answer is wrong.

Small writes beside them timed out in four of six runs, and in none of five with `0be3725`.

## Cause

All logs from 256 KiB share one upload window, in order of arrival, so a stream's log waits behind the slow ones. Small writes in that stream probably wait with it.
Why they do so more often since [the changes for slow links](writes-time-out-after-outage.md) was not diagnosed.

## Fix

Those changes at first also answered `OOM` to the small writes, because slow commits counted as the backlog of an outage. That now needs an outage.
A stream's log that has waited for 250 ms may now exceed the window, one at a time. If that upload takes over 1 s, the link is probably saturated, and none exceeds the window for 30 s.

A namespace with a batch of several MiB commits directly. Its log has the same right if it is the namespace's only one, and the previous one took less than 1 s (`commit/upload_history.rs`). One such log may also exceed the limit on encoded logs.
The first attempt decided that when the log was created. A slow namespace's first log then took the right, and the stream's writes failed again.

A window for each namespace would remove the bound that slow links need. So a backfill of a healthy namespace still shares the window with the slow ones.

## Cost

On a saturated link, one log beyond the window every 30 s.
