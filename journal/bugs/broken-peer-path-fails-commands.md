# One broken path between two nodes failed its commands for as long as it lasted

- ID: 0.3/N42
- State: partly fixed
- Found by: a review of the manual and the journal
- Test: `third_node_relays_the_commands_of_a_broken_path` and the expected failures `known_bug_third_node_relays_a_path_that_loses_only_data`, `known_bug_third_node_relays_the_feed_of_a_replica` and `known_bug_cluster_of_two_serves_the_commands_of_a_broken_path` in `crates/tierkv-server/tests/server/peer_links.rs`; `tests/known_bugs/test_failovers.py`

## Symptom

One of five nodes could not open a TCP connection to another. Its clients' commands for that owner's keys kept failing. `tierkv status` names both ends.

## Cause

No third node relays a command, and one node's vote does not eject an owner.

## Fix

An entry node whose TCP connections to an owner fail for 450 ms opens its link through a third node. That node only copies bytes, so TLS, deadlines and fences still run between the two ends.

The link [leaves its relay](stop-of-relay-fails-writes.md) once the path works again.

Still open: a path on which connections complete and then lose their data is not relayed, nor is a replica's feed. A cluster of two has no third node.

## Cost

A second hop while the path is broken. A crash of the relay makes the writes in flight indeterminate.
