# After churn on 40 nodes, `verify` still counts a few unreferenced objects

- ID: churn-1
- State: open
- Found by: the churn scenario
- Test: none in the suite, whose smaller cluster passes; `tierkv check --scenario churn --nodes 40 --duration 150s` shows it

## Symptom

Three minutes after the last write, 11, 2 and 1 of about 2,500 objects were unreferenced, in three runs. The scenario requires none. Its other conditions held.

## Cause

Unknown. The objects were not identified, so they may be leaked, or belong to background work that was still running.

## Fix

None.

## Cost

None
