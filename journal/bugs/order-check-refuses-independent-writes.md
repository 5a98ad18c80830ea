# In a graceful restart, a redirected redis-py write gets `UNAVAILABLE` if another client has just written its key

- ID: test-endpoint-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `redirected_write_of_redis_py_succeeds_after_a_write_of_another_client` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

10 of 591 `HSET`s of three processes on common keys failed in two restarts. None was applied.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) cannot tell another process's write from a part of a split pipeline, because connections do not identify their client.

## Fix

None. Without the check, a `SET` undoes its `DEL` with no error. The endpoint has neither problem.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
