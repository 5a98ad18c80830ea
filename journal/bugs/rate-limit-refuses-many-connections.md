# A rate limit refuses commands that would wait over 4.5 s

- ID: 0.3/rate-limit-refusal
- State: open; a cost of the fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester, who reviewed the tests of that fix
- Test: expected to fail: `known_bug_connections_wait_for_the_rate_limit_beyond_a_client_timeout` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

Eight connections each send two commands under a limit of one a second. Some get `UNAVAILABLE`, although a client with a longer timeout would have waited. 0.3.0 refused a write only beyond 10 s of debt.

## Cause

The bound is 1.5 times `write_timeout`, so that a reply precedes the recommended client timeout.

## Fix

None is built. With a longer wait, a write either starts after that timeout, and can undo a later delete, or starts before it, and applies twice when its client resends it. A larger `write_timeout` raises the bound.
