# redis-py 7 lost its `WATCH` in a graceful stop if the application repeated a refused read

- ID: test-scan-4
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `redis_py_gets_no_redirect_of_a_watched_slot_until_its_next_watch` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

`EXEC` restored a deleted key.

## Cause

Only the first redirect of a watched slot was refused.

## Fix

For redis-py, which ends each watch, all of them are. A watch that stays open for longer than `shutdown_delay`, until its node has exited, is still lost inside the client; use redis-py 8 or the endpoint.

## Cost

None
