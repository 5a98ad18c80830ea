# On the endpoint, `CLIENT READTIMEOUT` ran while a read waited for its client

- ID: y-core-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `client_read_timeout_does_not_count_the_wait_for_the_client` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

With a timeout of 1.5 s, a client pipelined 400 uncached reads of 60 kB and began to read after 2 s. About 5% failed on a healthy cluster. No release had this bug.

## Cause

The [read window](endpoint-reads-exceed-memory-limit.md) restarted a postponed read's wait for an owner, but not the client's timeout.

## Fix

All timeouts of a postponed read start again when it is sent, unless its connection has just found no owner.

## Cost

A pipeline whose replies exceed the window can take that timeout once for each window.
