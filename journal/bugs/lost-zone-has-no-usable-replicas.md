# Some namespaces of a lost zone have no usable replica

- ID: 0.3/replicas-2
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_replicas_answer_for_a_lost_zone_of_nine_nodes` in `tests/known_bugs/test_replicas.py`

## Symptom

Of nine nodes in three zones, one zone was killed during an outage of the store. Up to half of its namespaces failed reads, although `TIERKV STATUS` had called them protected. It needs few namespaces, uneven zones, or a removed node.

## Cause

Placement puts the load limit before the zone and the witnesses, so a replica can be in its owner's zone, or be one of its witnesses. The status does not check either.

## Fix

Not tried.
