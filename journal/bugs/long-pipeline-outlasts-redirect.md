# A redis-py pipeline that took over 3 s to send restored deleted keys when its slot returned

- ID: v-clients-5, w-clients-2, y-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

One thread sent 30 MB at 50 Mbit/s to a restarted node. All 10 deleted keys existed in 8 of 8 runs, and no call failed.

## Cause

The node repeated the redirect of the `SET` for only 3 s, a limit for multiplexed clients. It then owned the slot and ran the `DEL`, before the resend of the `SET`.

## Fix

redis-py never multiplexes, so its redirects are repeated until it pauses for 50 ms, or for ten minutes.
A stall of the link between two commands looks like that pause (w-clients-2). So in a planned move, the owner returns to its successor the records of the writes that the successor has redirected
and that are not resent yet. From then on the successor records its own redirects. It refuses such a write after a direct one. [A failover](shared-redis-py-splits-pipeline-in-failover.md) loses these records.
The first version omitted the records of repeated equal writes, so their resends counted as direct and failed the next write (y-clients-2).

## Cost

Other refusals, such as a failed wait for an owner, also last to the end of such a pipeline. Each planned move sends at least one more datagram.
