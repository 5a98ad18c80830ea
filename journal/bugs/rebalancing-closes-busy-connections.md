# A healthy node closes busy connections after another node's restart

- ID: 0.3/history-11
- State: fixed
- Found by: an independent model tester
- Test: `restart_of_a_peer_closes_no_connection` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

Clients connected to one node while another was stopped. About 10 s after that one returned, a call of 11 of the 12 clients failed with a closed connection.

## Cause

The node closed those connections on purpose, [so that a load balancer could move them](../entry-balance.md). A client that sends at that moment cannot tell whether its command ran, and most libraries resend it.

## Fix

The closes are removed, with the count of connections that nodes exchanged for them.

## Cost

After a rolling restart, long-lived connections stay where they are. Without these closes, 0.2.0 left 30 connections spread 19, 11 and 0, so one node forwarded 1.9 times its share. That was not measured again.
