# Some namespaces of a lost zone have no usable replica

- ID: 0.3/replicas-2
- State: partly fixed
- Found by: an independent model tester
- Test: `status_names_exactly_the_replicas_that_fail_with_their_owners_zone` in `crates/tierkv-cluster/tests/cluster/replica_protection.rs`; the expected failure `test_known_bug_replicas_answer_for_a_lost_zone_of_nine_nodes` in `tests/known_bugs/test_replicas.py`

## Symptom

Of nine nodes in three zones, one zone was killed during an outage of the store. Up to half of its namespaces failed reads, although `TIERKV STATUS` had called them protected. It needs few namespaces, uneven zones, or a removed node.

## Cause

Placement puts the load limit before the zone and the witnesses, so a replica can be in its owner's zone, or be one of its witnesses. The status does not check either.

## Fix

The status now applies the quorum of Q5 to the nodes outside the owner's zone. `tierkv status` counts the namespaces that would fail, and each has a `zone_unprotected_reason`.

Placement is unchanged. A replica is on the node that takes the namespace over, so ranking zone and witnesses above load raises that node's load after every single failure.
With zones of 4, 3 and 2 nodes and 480 namespaces, an owner in the large zone has three such nodes. Each would serve 71 namespaces instead of 60, above the 68 that placement guarantees.
With 9 nodes and 48 namespaces, loads would differ by two of six. All nodes must also compute the same targets, so the change needs a feature of `tierkv upgrade`.

A variant that gives each namespace to its standby, whatever that node's load, was built. The test of nine nodes then passed in 3 of 3 runs. It was not kept, because it has no bound on the load.
