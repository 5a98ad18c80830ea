# After one wait for the rate limit, a slow pipeline can get `UNAVAILABLE`

- ID: 0.3/third-check-1
- State: open
- Found by: an independent model tester
- Test: the expected failure `known_bug_slow_limited_pipeline_succeeds_beside_another_writer` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

A healthy pipeline that `WAIT` or `SCAN` slowed had waited briefly for its rate limit. After 3 s, about half of its `SET`s were refused, beside another writer of their key or a graceful stop of their owner. 0.3.0 has no errors there.

## Cause

[The guard for delayed writes](write-beyond-debt-limit-undoes-later-write.md) lets buffered input become overdue after any such wait, also within the debt limit.

## Fix

One was built and not kept: only a wait of over 1 s, or one with a debt, makes input overdue. The healthy pipeline then had no error. But a write that had waited for over 5 s undid a later delete, as `write_of_a_slow_limited_pipeline_undoes_no_later_delete` shows.

The two pipelines send the same packets, because a client such as GLIDE times out without a close. So the refusal stays. On real processes, it kept 10 of 10 deletes that were undone without it.
