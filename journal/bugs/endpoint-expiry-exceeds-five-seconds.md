# In an outage, the endpoint answered an `EXPIRE` after 5.5 s

- ID: x-core-3, y-core-5
- State: fixed
- Found by: an independent model tester of the core
- Test: `expiry_in_an_outage_does_not_wait_for_the_timeout_of_a_later_write` and `cold_read_behind_an_expiry_in_an_outage_ends_within_five_seconds` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

An `EXPIRE` that had waited for its `HSET` was answered after 5.5 to 6 s if a younger write shared its message. The limit is 5 s.

## Cause

The entry node renews the arrival time of such an `EXPIRE`. The owner derived the deadline of the response from that renewed time.
A cold read of the slot behind the `EXPIRE` then got all of `read_timeout`, and the later replies waited for it.

## Fix

A message with a renewed command limits its commit waits to one and a half `write_timeout` after the true arrival, with at least an eighth of `write_timeout` from its start.
While commits time out, a read behind writes ends 4.8 s after its admission.

## Cost

A younger write in that message gets `INDETERMINATE` earlier, and such a cold read has less time for its load. The message has a new optional field, which owners of earlier releases ignore, so they keep the delay.
