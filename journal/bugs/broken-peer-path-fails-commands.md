# One broken path between two nodes failed its commands for as long as it lasted

- ID: 0.3/N42, 0.3/failover-check-3
- State: partly fixed
- Found by: a review of the manual and the journal
- Test: `third_node_relays_the_commands_of_a_broken_path` and the expected failures `known_bug_third_node_relays_a_path_that_loses_only_data` and `known_bug_busy_link_leaves_its_relay_once_the_path_works` in `crates/tierkv-server/tests/server/peer_links.rs`; `tests/known_bugs/test_failovers.py`

## Symptom

One of five nodes could not open a TCP connection to another. Its clients' commands for that owner's keys kept failing. `tierkv status` names both ends.

## Cause

No third node relays a command, and one node's vote does not eject an owner.

## Fix

An entry node whose TCP connections to an owner have failed for 4 s opens its link through a third node. That node only copies bytes, so TLS, deadlines and fences still run between the two ends.

The first version relayed after 450 ms. A tester then showed that after a fault of 2.5 s, the graceful stop of the relay failed writes, because a busy link never returns to the direct path. After a longer fault that still happens.

Still open: a path on which connections complete and then lose their data is not relayed, nor is a replica's feed. A cluster of two has no third node.

## Cost

A second hop, until the link has been idle for a minute. The stop of the relay ends its links, so the writes in flight on them are indeterminate.
