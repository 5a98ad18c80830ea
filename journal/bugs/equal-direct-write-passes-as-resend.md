# A split redis-py pipeline that repeats a write restored its deleted key

- ID: x-clients-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Threads shared a cluster client in a rolling restart. After 91 of 744 pipelines of `SET`, `DEL`, `SET`, `DEL`, the key existed, and no command had failed.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) knows a resend by its arguments. It took the last `DEL`, which came directly, for the resend of the first.

## Fix

redis-py resends in order. So a report now names the write's connection and its index there, and a write that arrives before its turn overtakes the earlier ones, which are then refused.
Then no key returned in 2,794 pipelines of version 7. With version 8, 4 of 6,983 did, all in one overloaded run that was not traced.

Still open: the direct part starts with the same writes of the key as the redirected part, as in `SET k 1` | `SET k 1`, `DEL k`. The owner then sees the same requests as from a client that
resends its whole pipeline and later sets the key again, so no rule at the owner can refuse only the former.

## Cost

Each resend takes time in proportion to the waiting writes of its key.

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
