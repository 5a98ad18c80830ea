# A write beyond the rate limit's debt can undo a later write

- ID: 0.3/debt-limit
- State: fixed; it was a side effect of the fix of [writes that waited for the rate limit](rate-limited-write-replaces-later-write.md)
- Found by: the work on that fix
- Test: `write_beyond_the_debt_limit_undoes_no_later_write` and `time_in_the_socket_counts_toward_the_wait_of_a_write` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

A pipeline of over 32,768 `SET`s waited for the rate limit. After 5 s, another client deleted one of its last keys and overwrote another, and both got the earlier value. GLIDE times out by then, and keeps its connection. 0.3.0 refused such writes.

## Cause

Beyond the user's debt limit, a write waits, and each wait renews its deadline. Only a close stopped it.
The wait of 1 s before a debt also counted from the read of a request. So large writes, or any with scarce buffers, waited in the socket without a limit.

## Fix

The wait counts from the start of the request's burst. Once the rate limit has delayed a write for `write_timeout`, its connection counts as closed since then. So rule A3 refuses it behind a later write, also an evicted one. Owners of 0.3.0 apply that too.

A tester broke the first version (0.3/backlog-check-3): [the input that was read ahead](read-ahead-slows-limited-backfill.md) filled the client buffers, which then delayed the writes by 27 s without a further wait for a token. That input is now limited, and becomes overdue whatever delays it further. `input_that_was_buffered_during_a_rate_wait_becomes_overdue_later` in `crates/tierkv-server/src/connection/arrivals_tests.rs` tests the latter.

A healthy stream and a client that has timed out send the same packets, and an exact table of the writes during an unbounded wait has no bounded size. So the node must refuse some healthy writes, or give up the rate. redis-py is exempt, because it closes after a timeout.

## Cost

A backfill of another client that is beyond the debt limit gets `UNAVAILABLE` for its overtaken writes. On a busy node, or after a change of owner, that can be most of them. 0.3.0 refused all of them.
Its own writes also evict those of other keys from the table. Beside 170 unrelated writes a second, a tester's stream of 200,000 on a node of 256 MiB lost 10% (0.3/backlog-check-4).
[The late close of `redis.asyncio`](asyncio-pipeline-outlasts-timeout.md) applies here as without a limit.
