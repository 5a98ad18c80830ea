# After a crash or a pause, the `SET` of an ioredis pipeline undid its `DEL`

- ID: x-clients-3, x-clients-4, y-clients-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With a restart 0.1 s after a kill, 39 of 43,503 pipelines restored their key. With pauses of 1 s, 70 of 63,769 did. No pipeline failed.

## Cause

After a redirect, ioredis resends each command by itself, and after a closed connection to a random node. A starting node refuses connections, and rule A1 closes them.
The order check did not cover ioredis.

## Fix

For two minutes after a crash, its writes are checked like those of GLIDE.
That alone left 13 of 77,920 keys (y-clients-1), because the `DEL` counted as the resend of its own redirect. So a resend that [arrives before its turn](equal-direct-write-passes-as-resend.md) overtakes the earlier writes too. Then 0 of 78,331 keys returned, and 162 pipelines failed.

## Cost

In that time a redirected write gets `UNAVAILABLE` if another write of its key went to a different node within 5 s.
