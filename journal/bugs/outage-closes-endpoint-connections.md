# In an outage, two writes to one slot closed an endpoint connection

- ID: endpoint-outage-1
- State: fixed
- Found by: the outage scenario through the endpoint
- Test: `write_behind_another_of_its_slot_in_an_outage_leaves_the_connection_open` in `crates/tierkv-server/tests/server/proxy_limits.rs`; `outage_is_survived_through_the_endpoint` in `crates/tierkv/tests/check.rs`

## Symptom

Connections closed with unanswered commands. On the cluster port, both writes get `INDETERMINATE` and the connection stays open.

## Cause

The second write waits for the reply to the first, which takes all of `write_timeout`. It then counted as a sign of a stalled connection.

## Fix

A write that has only waited for such a commit gets `UNAVAILABLE`, and its connection stays open.

## Cost

None
