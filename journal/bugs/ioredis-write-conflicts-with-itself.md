# In a planned move after a crash, ioredis's only write of a key got `UNAVAILABLE`

- ID: z-clients-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

10 of 10,200 writes failed in four graceful restarts, within two minutes of a kill.

## Cause

The successor kept [a record of its own redirect](long-pipeline-outlasts-redirect.md), and the former owner reported the resend. For ioredis, records from two nodes are a conflict.

## Fix

Only redis-py's records pass to the successor. A write that a node refuses no longer counts as a direct one there, as for redis-py.

## Cost

None
