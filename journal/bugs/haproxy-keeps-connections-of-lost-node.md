# Behind the shipped haproxy, busy clients hung after their node's machine was lost

- ID: 0.3/clients-14
- State: fixed
- Found by: an independent model tester of clients
- Test: `test_busy_connection_of_a_silent_node_is_closed` and `test_healthy_connection_is_kept` in `tests/clients/test_haproxy.py`

## Symptom

After a node lost power or froze, ioredis, node-redis and GLIDE had no successful call for the rest of each run, while new connections worked after 5 s.

## Cause

Keepalives stop while data is unacknowledged, and a failed health check closed no connection. These libraries do not reconnect after a timeout.

## Fix

A node that fails three checks in a row loses its connections. A 503 counts as a conditional pass, which only stops new connections, so a drain is not cut.

## Cost

A node that stops answering gets new connections for up to 4.5 s instead of 2 s. A node whose `/readyz` takes over 1 s three times in a row loses its connections, and libraries may then resend their calls.
