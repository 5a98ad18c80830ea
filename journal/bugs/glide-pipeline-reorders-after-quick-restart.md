# When a crashed node returns, a GLIDE pipeline can undo its `DEL` without an error

- ID: o-serving-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With restarts 0.3 s after a kill, at least 4 of 124,000 pipelines without a repeated write ran out of order, and left a wrong value without an error. Those ran 0.5 to 0.7 s after the node's return.

## Cause

GLIDE still sends commands to random nodes while the namespaces move back. The returned node did not report its redirects, [as for ioredis](ioredis-redirect-is-not-reported.md).

## Fix

It now does. None of 249,000 pipelines then left a wrong value by running out of order.
In these runs, 15 keys seemed to change between two calls. The tester's script drops the records that GLIDE's log output interrupts, and each of the four traced keys belonged to a thread with such a record.

One gap is open, and only the expected failure shows it: a direct write at the former owner is not passed on to the successor, which then accepts an earlier write's resend.
Closing it needs the former owner's recent keys in each move. Use `ClusterBatch(is_atomic=True)`, or the endpoint.

## Cost

For two minutes after a crash, the check's `UNAVAILABLE` reaches the GLIDE writes that any node redirects in a moved namespace.

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
