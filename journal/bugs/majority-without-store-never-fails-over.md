# No failover happened if most storage nodes lost the store

- ID: 0.3/cluster-13, 0.3/cluster-14
- State: fixed
- Found by: an independent model tester
- Test: `majority_that_loses_the_store_fails_over` and `store_that_fails_most_requests_of_every_node_is_lost_to_none` in `crates/tierkv-cluster/tests/cluster/store_access.rs`; `tests/known_bugs/test_failovers.py`

## Symptom

Three of four nodes lost the store, or two of three beside an entry-only node. Their namespaces took no write for the whole 45 s, and those nodes stayed `active`.

## Cause

One witness that still reaches the store suffices only while at most three nodes are live, entry-only nodes included.

## Fix

After a stall of 3 s, a node also asks three random storage nodes, and one that the store answers suffices (P2). It must be the same one in ten rounds, so that a store which fails most requests of every node does not pass by chance.
Such a store can still make one node look [slow](../slow-nodes.md): at 80% failures, one of twelve was ejected for that within a minute.

## Cost

In an outage, each node causes up to three more probes a second. The backoff of P2 still applies, so the last nodes of a majority wait 24 s.
