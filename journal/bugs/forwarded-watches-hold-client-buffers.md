# Idle watches on the endpoint took an owner past its memory limit

- ID: t-clients-7
- State: fixed
- Found by: an independent model tester of the clients
- Test: `idle_watches_of_another_node_leave_the_owner_half_of_its_client_buffers` in `crates/tierkv-server/tests/server/proxy.rs`

## Symptom

16 endpoint connections each watched 50 MB of keys of another node. That node, with a `memory_limit` of 512 MiB, grew to 985 MiB and refused other clients' large writes.

## Cause

The owner checked the size of each forwarded `WATCH` alone, and the entry node checked only its own buffers.

## Fix

The owner checks the size of all of a client's watches. It cannot evict a client of another node, so beyond 64 KiB they are refused with `OOM` once half of its client buffers are in use. The transaction then aborts.

## Cost

On the endpoint, large watches get half as much memory as on the cluster port.
