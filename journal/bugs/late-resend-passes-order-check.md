# A redis-py write undid its `DEL` if it was resent after 5 s, or two minutes after a move

- ID: t-clients-1, t-clients-3, f-server-5
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Threads shared a client, and no call failed. With pipelines of 1,500 writes in a graceful stop, 7 of 3,744 deleted keys existed. With clients that had been idle for 130 s since a node joined, 1,645 of 64,000 did.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) forgot a redirect after 5 s, but redis-py resends one write for each commit. It also ended 125 s after a move, but redis-py reloads its slot map only after an error.

## Fix

An owner keeps a redirected write until it is resent, or until no write at all has been resent for two minutes. It checks the writes of redis-py at all times.
At first a pipeline of over 65,536 redirected writes then filled the table, which refused all redirects for two minutes. A full table now drops the writes that have had no conflict for 5 s.

## Cost

Every cluster-port write of redis-py takes a digest and a shared lock, which was not measured. The table takes up to about 15 MB. A redirected write gets `UNAVAILABLE` if redis-py writes its key at any time before the resend.
