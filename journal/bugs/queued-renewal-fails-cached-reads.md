# In an outage, a read of a renewed key failed the cached reads beside it on the endpoint

- ID: x-core-2
- State: fixed
- Found by: an independent model tester of the core
- Test: `read_that_waits_for_a_queued_renewal_fails_no_cached_read` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

A multiplexed connection kept reading a key whose `EXPIRE` was queued and whose old TTL had passed. 990 of its 1,000 reads of other, cached keys got `UNAVAILABLE`.

## Cause

Reads that have waited get a shortened deadline. The owner applied it to loads, but not to the wait for a commit, so the entry node gave up the whole message.

## Fix

The shortened deadline also ends the wait for a commit, on both ports. A read of rows in RAM that needs no wait is served however late it is.

## Cost

A read that has already waited has less time for the commit that decides whether its key has expired.
