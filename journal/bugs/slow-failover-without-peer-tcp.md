# A node without TCP to its peers fails over late, and a second one much later

- ID: 0.3/history-10, 0.3/history-14
- State: open
- Found by: an independent model tester
- Test: the expected failures `test_known_bug_node_without_peer_tcp_fails_over_promptly`, `test_known_bug_second_node_without_peer_tcp_fails_over` in `tests/known_bugs/test_failovers.py`

## Symptom

A node lost its TCP to all peers, but not its UDP. Its keys failed for about 4 s instead of 2 s. When a second of five nodes followed, its keys failed for 21 s in one run, and for all 40 s in another.

## Cause

The decision needs two votes with probes of 1.5 s. Such a node counts as slow, and only a tenth of the nodes, or one, may be ejected for that.

## Fix

Not tried.
