# A cluster of 1,000 nodes never became stable

- ID: K21
- State: partly fixed
- Found by: measurements with 50 nodes on each of 20 machines
- Test: `python3 -m benchmarks.cluster.many_nodes --nodes 1000 --shards 8 --routers 10`

## Symptom

Nodes alternated between healthy and `StoreUnreachable` before any fault, and most writes timed out, also with 59% of the CPU time idle.

## Cause

Probably two effects, which were reproduced separately. Orphan scans, multiplied by the router's 22 stand-ins, saturated the store. Short stalls of the store then ejected nodes, whose moves started more scans.

## Fix

[Ejections are bounded](../ejection-bound.md), and [a start sends fewer listings and datagrams](../cluster-start.md).

Still open: on one machine with 32 cores, 1,000 nodes did not report convergence within 110 s. They had made 3,496 takeovers for 3,000 namespaces, with 24 ejections and 107 failure reports.
The cores were saturated, and that report needs 3,000 replies within 1 s, so it is unknown whether every namespace was served. The run on 20 machines was not repeated.

## Cost

None.
