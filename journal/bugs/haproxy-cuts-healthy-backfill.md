# The shipped haproxy settings cut a healthy backfill, which then applied twice

- ID: 0.3/clients-2, 0.3/assumptions-1
- State: fixed
- Found by: two independent model testers, of clients and of the manual's assumptions
- Test: `test_healthy_connection_is_kept`, `test_kernel_settings_drop_a_client_with_an_unacknowledged_reply` and `test_balancer_serves_nobody_without_its_kernel_settings` in `tests/clients/test_haproxy.py`

## Symptom

redis-py sent 600,000 commands in one pipeline. The balancer reset the connection, the library resent the pipeline, and 83 to 93% of the counters were 2, without an error.

## Cause

`tcp-ut 3s` sets `TCP_USER_TIMEOUT`, which also limits how long a receive window may stay closed. redis-py reads nothing while it sends, and the node's flow control pauses that sending.

## Fix

The option is gone. `net.ipv4.tcp_retries2` in the balancer's network namespace limits only unanswered retransmissions, so it drops a silent client and keeps one that answers window probes.

| `tcp_retries2` | A silent peer is dropped after, on loopback |
|---|---|
| 2 (shipped) | 3.15 to 3.35 s |
| 3 or 4 | 6.6 s, which is beyond the clients' timeout of 5 s |

haproxy cannot test a file's content in order to fail its start, so it reads the setting as a pattern file and resets every connection unless it is 2. The systemd unit applies the setting, and does not start if that fails.

The fault test now runs haproxy in a namespace of its own. In a shared one, the setting would also end the clients' retransmissions, and so hide the fault.

## Cost

The setting affects every connection of its namespace, so the balancer needs a machine or container of its own. A loss of all packets between balancer and node for 3 s closes their busy connections.
A client whose window is already closed when it falls silent is dropped later, because window probes back off.
