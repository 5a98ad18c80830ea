# After an overwritten activation, the new owner can keep returning a deleted key

- ID: 0.3/core-2
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_no_node_takes_over_from_an_owner_whose_activation_is_overwritten` in `tests/known_bugs/test_overwritten_heads.py`

## Symptom

With `standby_interval = 0`, a successor activated a namespace. Before its next swap, it lost the store, and a write from outside damaged that manifest. A node that was cut off from its peers took over and deleted a key, which the successor still returned. With replicas, the former owner's term blocks that takeover.

## Cause

A successor serves once one of the two manifest objects names it. The other holds the claim, which names only the exited owner. A lost activation is found only through a later log, and this successor had only read.

## Fix

Not tried. A second swap before serving would lengthen every failover.
