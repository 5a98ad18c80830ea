# In a graceful restart, a resent `SET` of a shared redis-py client undid its `DEL`

- ID: v-clients-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With pipelines of 450 writes, 12 to 110 of 360 deleted keys existed in each of six restarts. No call failed.

## Cause

Only the interim owner had the records of the [order check](shared-redis-py-splits-pipeline.md). The namespace returned to the restarted node while redis-py was still resending.

## Fix

In a planned move, the owner sends its successor the redirected writes that a direct write has overtaken. [A failover still loses them](shared-redis-py-splits-pipeline-in-failover.md).
Refusing such a write before its redirect was rejected, because the client would never correct its slot map.

## Cost

A move takes one round trip for each 44 such writes, or 0.5 s if the successor has an earlier release, and at most 1 s. The write can be refused twice.
