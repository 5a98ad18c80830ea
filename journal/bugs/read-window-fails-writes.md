# With exhausted client buffers, the endpoint fails pipelines that read and then write a slot

- ID: q-core-2
- State: fixed
- Found by: an independent model tester of the core
- Test: `writes_behind_postponed_reads_get_their_whole_wait_for_an_owner` and `writes_behind_postponed_reads_succeed_on_many_connections` in `crates/tierkv-server/tests/server/proxy_memory.rs`

## Symptom

With a `memory_limit` of 512 MiB, 100 clients each pipelined 60 times a `GET` of 50 kB, an `INCR` and an `EXPIRE`. 1% to 5% of the writes got `UNAVAILABLE`. No reply was wrong.

## Cause

A restricted [read window](endpoint-reads-exceed-memory-limit.md) holds about one such reply, so a connection runs one write for each commit. The write's 2 s for finding an owner ran while its read was postponed.
An owner whose buffers are exhausted runs 16 write messages of a link and refuses the others, in no order, so one connection can be refused for seconds.

## Fix

Credit has replaced the window (F8), and an owner no longer limits the number of running messages. See [the pipeline](../pipeline-order.md).
