# With `scaleReads: "slave"`, an ioredis pipeline that starts with a read gets `UNAVAILABLE` for its writes

- ID: test-clients-5
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

The `DEL` of `GET`, `DEL` is refused every time.

## Cause

ioredis sends the whole pipeline to the replica port, which takes no writes.

## Fix

None was built. After `MOVED`, ioredis would resend the write behind later ones on its primary connection, so an explicit refusal would become a `SET` that undoes a `DEL`.
Taking the write would end the promise that this port only reads. Use `multi()`, or a second client for writes.

## Cost

None

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
