# In an outage, the endpoint refused most of a large pipeline although the write queue had room

- ID: 0.3/N55, 0.3/N64
- State: fixed
- Found by: a review of weakened fault tests
- Test: `node_stays_within_its_limit_under_load_and_in_an_outage` in `crates/tierkv/tests/process/memory.rs`, as it was before `b8c36e81`; the outage scenario

## Symptom

With `memory_limit` at 256 MiB, 418 writes of a pipeline of 4 MB got `INDETERMINATE`. The other 582, and all of the next pipeline, got `UNAVAILABLE`. The memory test had been changed to accept that.

The outage scenario also allowed one `UNAVAILABLE` for 50 `INDETERMINATE` replies, and gave its nodes as many threads as the machine had room for.

## Cause

The endpoint keeps each request until its reply, and a connection may keep an eighth of `client_buffer_limit`. In an outage no reply frees that share before the next write has expired.

The scenario's allowance dates from an earlier request path, in which a write waited for the commit of its slot's previous write.

## Fix

A write that has waited for a quarter of `write_timeout` may exceed the share, while half of the client buffers are free. The test and both settings of the scenario are restored.

## Cost

A stalled pipeline can take half of the client buffers instead of an eighth. Beyond that, or 64 MiB, its writes still get `UNAVAILABLE`, as do those of [a node without CPU time](writes-fail-without-cpu-time.md).
