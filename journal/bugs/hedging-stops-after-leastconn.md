# The Python package stopped hedging after a balancer had sent 12 connections to one node

- ID: 0.3/clients-11
- State: fixed
- Found by: an independent model tester
- Test: `test_hedging_resumes_after_many_connections_have_reached_one_node` in `tests/clients/test_hedged_fetches.py`, and `test_new_connections_reach_several_nodes_although_one_has_none` in `tests/clients/test_haproxy.py`

## Symptom

A client connected just after a node's restart, so `leastconn` gave it only that node. When the node froze, half of 100 fetches failed.

## Cause

After 12 connections to one node, the package assumed for good that there is no other.

## Fix

For each 0.5 s of a stall, a hedge may open one more connection. Letting the assumption expire by time alone was rejected: ordinary cold reads of a single node would keep opening connections.

With only that, 20 to 22 of 100 fetches still failed, because `leastconn` sent every new connection to the frozen node until [its health check](haproxy-keeps-connections-of-lost-node.md) failed. No client can avoid that, so the shipped haproxy now uses `roundrobin`.

## Cost

While its only node stalls, a client opens two connections a second, up to its limit.

A restarted node gets only its share of the new connections, so long-lived ones stay uneven for longer.
