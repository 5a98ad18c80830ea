# In an outage, a cached read on the endpoint waited for the commit of a later write

- ID: q-core-1
- State: fixed
- Found by: an independent model tester of the core
- Test: `cached_read_behind_a_refused_write_does_not_wait_for_a_later_write` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

On a multiplexed connection, cached reads were answered after 5.8 s and a write after 5.3 s, and the node closed the connection.

## Cause

A slot's commands are forwarded together up to its last write. If the first write was refused for its age, the rest joined the message of other slots' reads, whose response then waited for the last write.

## Fix

If reads lead a group after the refusals, only they are sent. The other commands return to the queue in order, and the reads [end before a write among them expires](write-expires-behind-cold-read.md).

## Cost

Such a write starts one round trip later.
