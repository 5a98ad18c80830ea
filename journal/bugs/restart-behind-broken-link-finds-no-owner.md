# A node that started behind a broken link could not route to that peer

- ID: 0.3/core-check-5
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `node_that_starts_behind_a_broken_link_routes_across_it` in `crates/tierkv-cluster/tests/cluster/identity.rs`

## Symptom

A node restarted while the datagrams between it and one peer were dropped. Each returned `UNAVAILABLE` for the other's keys and for all scans, although both were ready and their TCP link worked. No release had this bug.

## Cause

Since [the fix for copies of the bucket](tool-on-copy-changes-original.md), a node routed only to a process from which it had accepted a datagram.

## Fix

After an unanswered ping, a node also asks a proven peer. That returns the process as a relayed record only if it has proven it, so the nodes of a copy still prove none of the original's.

## Cost

One more datagram for each repeated ping. Peers of 0.3.0 give no such proof.
