# In a rolling restart, the pipeline of a redis-py client with one thread got `UNAVAILABLE`

- ID: order-check-1
- State: fixed
- Found by: CI, in one run of `test_rolling_restart_is_invisible`
- Test: `redis_py_pipeline_succeeds_at_the_node_that_first_redirected_it` and `redis_py_write_that_two_nodes_redirect_fails_only_after_a_direct_write` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

The second `SET` of a resent pipeline got "writes to this key were sent to different nodes". Nobody else wrote its key. 15 further rolling restarts with 18 such clients each did not show it again.

## Cause

That run left no trace, so the cause is inferred. The [order check](shared-redis-py-splits-pipeline.md) can refuse the first write of a key in two ways, and each test shows one:

- A node counted a write that it redirected as a direct one. If the key moved to that node during the resend, the write conflicted with itself.
- A write conflicted with its own earlier redirect through another node.

## Fix

redis-py resends in the pipeline's order, so redirected writes cannot overtake each other. Its write is refused only if a direct write of the key has run. GLIDE's check is unchanged.

## Cost

None
