# In a rolling restart, the pipeline of a redis-py client with one thread got `UNAVAILABLE`

- ID: order-check-1
- State: fixed
- Found by: CI, in one run of `test_rolling_restart_is_invisible`
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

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
