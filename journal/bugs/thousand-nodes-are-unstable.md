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

On one machine with 32 cores, an earlier build's 1,000 nodes did not report convergence within 110 s, after 3,496 takeovers for 3,000 namespaces, 24 ejections and 107 failure reports.
On the same machine, otherwise idle, `d304b9e3` converged in 52 s, with 3,730 takeovers and 2 ejections. It had no takeover in 20 idle seconds, 3 after a kill, 5 after a join, and 7 in 20 s of store stalls.

Still open: that was one run without client traffic, and the run on 20 machines was not repeated.

## Cost

None.
