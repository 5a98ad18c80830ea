# A rate-limited backfill fills the client buffers, and runs far below its rate

- ID: 0.3/backlog-check-2, 0.3/backlog-check-5
- State: fixed; it was a side effect of the fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester of the fixes
- Test: `input_that_waits_for_the_rate_limit_does_not_slow_its_connection` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

On a node of 512 MiB, one pipeline of 220,000 `SET`s ran at 315 commands a second instead of 4,000. A redis-py pipeline of larger writes applied partly twice.

## Cause

A waiting connection reads ahead while less than half of the client buffers is used. The last doubling of its input took over three quarters, which restricted it to 32 writes for each commit.

## Fix

That input does not grow beyond half of the client buffers.

## Cost

A client with a longer pipeline is slowed in sending sooner.
