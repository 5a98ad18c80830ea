# A cluster of 1,000 nodes never became stable

- ID: K21
- State: open
- Found by: measurements with 50 nodes on each of 20 machines
- Test: none; it was seen only with 1,000 real processes on 80 or more cores, and without a known cause it cannot be scaled down

## Symptom

Nodes alternated between healthy and `StoreUnreachable` before any fault, and most writes timed out, also with 59% of the CPU time idle.

## Cause

Unknown. [The record of the attempts](../fleet.md#version-020) suspects the network tunnels, the LIST fan-out of the stand-ins' router, or a regression since 0.1.0.

## Fix

No fix was tried. The next step is to run 0.1.0 on the same setup.

## Cost

None.
