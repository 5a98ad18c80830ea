# The Python package stopped hedging after a balancer had sent 12 connections to one node

- ID: 0.3/clients-11
- State: fixed
- Found by: an independent model tester
- Test: `test_hedging_resumes_after_many_connections_have_reached_one_node` in `tests/clients/test_hedged_fetches.py`

## Symptom

A client connected just after a node's restart, so `leastconn` gave it only that node. When the node froze, half of 100 fetches failed.

## Cause

After 12 connections to one node, the package assumed for good that there is no other.

## Fix

For each 0.5 s of a stall, a hedge may open one more connection. Letting the assumption expire by time alone was rejected: ordinary cold reads of a single node would keep opening connections.

## Cost

While its only node stalls, a client opens two connections a second, up to its limit.
