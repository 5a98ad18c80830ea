# Three broken paths to one of eight nodes eject it repeatedly

- ID: 0.3/relay-check-4
- State: open
- Found by: an independent model tester
- Test: none yet

## Symptom

Three of seven peers could not open connections to one node. Its reachability changed 2 to 13 times in 75 s. Few namespaces moved, and no later write failed.

## Cause

By reading, each vote on a node's reachability samples five peers, so its result varies while about half of them fail. No run without the fault was made.

## Fix

None has been tried.
