# In an outage, the endpoint answered writes after up to 6 s

- ID: endpoint-outage-2
- State: fixed
- Found by: the outage scenario through the endpoint
- Test: `backlog_in_an_outage_does_not_delay_later_writes` and `write_in_an_outage_does_not_wait_for_the_timeout_of_a_later_one` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

Replies came after 5.2 to 5.6 s. The limit, and the recommended client timeout, is 5 s.

## Cause

An owner with a half-full queue made the entry node slow its connection, although no commit could end the wait.
And a write that had waited for its slot was sent in one message with a new write, and shared the response with it.

## Fix

As on the cluster port, nothing is slowed once the store has been silent for a third of `write_timeout`. A message's waits for a commit end at four thirds of `write_timeout` after its oldest write.

## Cost

A new write that shares a message with an old one can get `INDETERMINATE` after 1 s.
