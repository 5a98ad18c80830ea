# A rate limit refuses commands that would wait over 4.5 s

- ID: 0.3/rate-limit-refusal
- State: no fix exists; a cost of the fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester, who reviewed the tests of that fix
- Test: expected to fail: `known_bug_connections_wait_for_the_rate_limit_beyond_a_client_timeout` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

Eight connections each send two commands under a limit of one a second. Some get `UNAVAILABLE`, although a client with a longer timeout would have waited. 0.3.0 refused a write only beyond 10 s of debt.

## Cause

The bound is 1.5 times `write_timeout`, so that a reply precedes the recommended client timeout.

## Fix

None exists, because a node does not know its client's timeout. Of 20 connections that each send a command under a limit of one a second, the sixth can get its result only after 5 s. The node either refuses it earlier, or lets a client with the recommended timeout give up, and resend a write that may have applied.
`command_whose_reply_would_miss_a_client_timeout_is_refused_without_an_effect` requires the refusal, and the expected failure requires the wait. A larger `write_timeout` raises the bound.
