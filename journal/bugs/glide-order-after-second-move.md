# After a second move, GLIDE's order check missed split pipelines and refused single writes

- ID: test-scan-2, test-scan-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

After a kill and a join, up to 31 of 300 deleted keys existed. Growth without a fault failed about 20 of 2,500 writes.

## Cause

The [first fix](glide-order-without-seen-crash.md) looked only at a namespace's latest move.

## Fix

GLIDE splits a pipeline only if its map names a node that is down. So a redirect is reported if a peer is down that lost a namespace in the last two minutes, or may have before this process started.

## Cost

None
