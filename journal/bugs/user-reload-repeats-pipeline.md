# Changing a user made redis-py apply a pipeline twice

- ID: v-clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `changed_user_keeps_its_connections_while_it_may_write` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

The operator changed a user's `read_timeout` and sent SIGHUP during a pipeline of 60,000 `INCR`s. Up to 32,901 counters were incremented twice, without an exception.

## Cause

Any change revoked the user, so the node answered `NOAUTH` within the pipeline and closed. redis-py then authenticated again and resent all of it.

## Fix

Open connections take the new role and settings at their next command. Only a user that is removed or reduced to the `read` role is revoked, and it cannot resend a write.

## Cost

One more atomic load for each command.
