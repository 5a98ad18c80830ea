# With exhausted client buffers, the endpoint fails pipelines that read and then write a slot

- ID: q-core-2
- State: partly fixed
- Found by: an independent model tester of the core
- Test: `writes_behind_postponed_reads_get_their_whole_wait_for_an_owner` and the expected failure `known_bug_writes_behind_postponed_reads_succeed_on_many_connections` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

With a `memory_limit` of 512 MiB, 100 clients each pipelined 60 times a `GET` of 50 kB, an `INCR` and an `EXPIRE`. 1% to 5% of the writes got `UNAVAILABLE`. No reply was wrong.

## Cause

A restricted [read window](endpoint-reads-exceed-memory-limit.md) holds about one such reply, so a connection runs one write for each commit. The write's 2 s for finding an owner ran while its read was postponed.
An owner whose buffers are exhausted runs 16 write messages of a link and refuses the others, in no order, so one connection can be refused for seconds.

## Fix

The wait for an owner starts when the postponed read is sent. That load then had no error in three rounds, nor had one of 150 rows with 2 GiB.

The owner's refusals are open: with a second `GET` before the `EXPIRE`, 1% to 4% of the writes still fail. Exempting [the reads before an expiry command](read-window-separates-expiry.md) was tried and undone. A larger window or message limit was not built, because both bound the memory, which `6855737` exceeded instead.

## Cost

None. The window itself makes that load take 6 s instead of 2 s.
