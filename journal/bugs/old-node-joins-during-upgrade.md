# A node of 0.2.0 that starts during `tierkv upgrade` joins, and blocks failovers

- ID: 0.3/operator-6
- State: open
- Found by: an independent model tester
- Test: none, because it needs a binary of 0.2.0

## Symptom

The node had read the cluster record, and its registration got 503s while `tierkv upgrade` ran and exited 0. The node became active. After another node's stop, 2 of 12 namespaces had no owner for the remaining 45 s. `tierkv status` named the cause.

## Cause

The upgrade checks the registrations only once more after it enables the format, and placement ignores a node's supported features.

## Fix

Not tried. Stop that node.
