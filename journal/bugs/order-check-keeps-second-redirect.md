# After a move, a redis-py 7 client with one thread got `UNAVAILABLE` for a repeated value

- ID: v-clients-3
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Pipelines alternated between two values. In each rolling restart, 7 or 8 of about 490 failed.

## Cause

redis-py 7 resends a write to the former owner first, so the [order check](shared-redis-py-splits-pipeline.md) had two records for one resend. A later write with the same bytes matched the second record, and counted as overtaken.

## Fix

redis-py resends only after all direct writes of its pipeline have run. So once a write is resent in order, later direct writes do not overtake its equal records.

## Cost

If two pipelines have redirects of an identical write at the same time, the check of the second ends with the resend of the first.
