# With `scaleReads: "slave"`, an ioredis pipeline that starts with a read gets `UNAVAILABLE` for its writes

- ID: test-clients-5
- State: open
- Found by: an independent model tester of the clients
- Test: `ioredis_pipeline_that_starts_with_a_read_can_write` in `crates/tierkv-server/tests/server/replica_port.rs`

## Symptom

The `DEL` of `GET`, `DEL` is refused every time.

## Cause

ioredis sends the whole pipeline to the replica port, which takes no writes.

## Fix

None was built. After `MOVED`, ioredis would resend the write behind later ones on its primary connection, so an explicit refusal would become a `SET` that undoes a `DEL`.
Taking the write would end the promise that this port only reads. Use `multi()`, or a second client for writes.

## Cost

None
