# A node without TCP to its peers failed over late, and a second one much later

- ID: 0.3/history-10, 0.3/history-14, 0.3/failover-check-1
- State: fixed
- Found by: an independent model tester
- Test: `each_of_two_nodes_without_tcp_fails_over_within_two_seconds`, `end_of_a_fault_of_all_connections_ejects_no_node` and `connections_that_fail_everywhere_eject_no_node` in `crates/tierkv-server/tests/server/peer_links.rs`; `tests/known_bugs/test_failovers.py`

## Symptom

A node lost its TCP to all peers, but not its UDP. Its keys failed for about 4 s instead of 2 s. When a second of five nodes followed, its keys failed for 21 s in one run, and for all 40 s in another.

## Cause

The decision needs two votes with probes of 1.5 s. Such a node counts as slow, and only a tenth of the nodes, or one, may be ejected for that.

## Fix

Shorter probes or a higher limit would eject busy nodes. [A second vote](../unreachable-owners.md#a-node-without-tcp) therefore tests only the TCP handshake, which the kernel completes under any load. It takes 350 ms, and may eject a minority of the storage nodes.

## Cost

While links to a node are silent, up to eight peers connect to it twice a second. A fault that lets connections complete, such as the loss of large packets, still takes the 4 s and the limit of the first vote. So does a cluster of 0.3.0 voters.
