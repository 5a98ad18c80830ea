# GLIDE's `SET` overtook its `DEL` if the redirecting node had not seen the crash

- ID: test-clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

After a crash and a restart of another node, or a kill during a graceful stop, up to a third of the deleted keys existed.

## Cause

A node reported a redirected write to the owner only if its own process had seen that owner fail.

## Fix

It also reports it if [a recent map may name a peer that is down](glide-order-after-second-move.md).

## Cost

One round trip for each such redirect.
