# A redis-py pipeline got `UNAVAILABLE` if its namespace returned to a node within 5 s

- ID: v-clients-8
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

A node was stopped again 1 s after its namespaces had returned. 56 pipelines of clients with one thread failed in 12 such restarts.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) counted the direct writes of the owner's previous ownership.

## Fix

In a planned move, the owner keeps only the conflicts that it has already found.

## Cost

None
