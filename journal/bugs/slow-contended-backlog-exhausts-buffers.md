# A slow backlog that is contended for long gets errors

- ID: 0.3/slow-backlog
- State: open; a cost of the fix of [the abandoned backlog](abandoned-backlog.md)
- Found by: the work on that fix
- Test: expected to fail: `known_bug_slow_contended_backlog_needs_no_growing_buffer` and `known_bug_backfill_of_an_idle_connection_starts_with_small_client_buffers` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

An endless stream on the endpoint waits for a commit after every second write, with `WAIT`, while another client keeps writing its keys. Once a quarter of the client buffers holds its input, the overtaken writes get `UNAVAILABLE`. Its other writes continue.
The same is possible under a low rate limit, or if the client buffers are exhausted. With a `memory_limit` of 1 GiB, a tester's pipelines of 1 MB values, or with reads, got 8 and 29 errors beside deletes.
With 512 MiB, four pipelines of 23 MB and the same keys fail too, mostly by a timeout in sending, as on 0.3.0. Their checks buffer 8 MiB each, which restricts them to 32 commands for each hold.
The first write of a pipeline that is owed no output is refused behind any possible conflict, unless 5 MiB of its input fit.

## Cause

Each hold must receive 512 KiB, and such a stream runs less than that between two holds.

## Fix

None is known. A blocked proxy sends the same packets for a closed client as for a connected one, until the node reads. So without memory the node can only refuse the write, or risk that it replaces a later one.
A reservation until that input has run would fail the other client's writes instead. A client that limits its unanswered commands has no backlog.
A longer wait for memory, and a window of an eighth of the buffered input, were tried on those four pipelines. Neither ended their failures.
