# A tool for a copy of the bucket deleted the keys of the original

- ID: 0.3/cluster-17, 0.3/cluster-18
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `nodes_on_a_copy_of_the_bucket_never_route_to_the_original` in `crates/tierkv-cluster/tests/cluster/identity.rs`; `crates/tierkv/tests/process/copied_bucket.rs`

## Symptom

Two nodes started on a copy of a running cluster's bucket. `tierkv drop --store COPY` exited with 0, and had deleted 200 of 200 keys in the original. `tierkv erase` did the same.
With storage nodes that lasted for 2 to 3 s after the start. With only entry-only nodes, which detect no failures, it did not end.

## Cause

A copy has the original's registrations. A node listed all registered peers in `CLUSTER SLOTS` once any peer knew it, and the copy's second node is such a peer. Tools checked the bucket only on their first node.

## Fix

A node routes to a process only after it has accepted a datagram from that process (V4). It pings each live peer that has sent none, and keeps the proof when a link breaks.

Every connection of a tool checks the node's cluster ID, bucket and prefix against `--store`, or else against the first node. That also covers nodes of 0.3.0, unless their copy has the same bucket name and prefix at another endpoint.

Pings alone exceeded the scale test's limit on messages when 100 nodes started together, even with only one for each pair. So a relayed record (P1) is a proof too: unlike other gossip, it never starts from a registration alone.

## Cost

At most one ping for each pair of processes, and one `INFO` for each connection of a tool. A node whose link to an owner is broken from its start [needs a peer](restart-behind-broken-link-finds-no-owner.md) of this release for the proof. If eight nodes start together in a cluster of over 16, each is ready up to 1 s later.
`--address` no longer accepts a node with another bucket name or prefix than `--store`.
