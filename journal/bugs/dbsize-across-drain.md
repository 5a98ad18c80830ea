# `DBSIZE` omitted the keys of a draining node, or counted them twice

- ID: history-9, leads-18
- State: fixed
- Found by: an independent model tester of client histories
- Test: `direct_port_scans_and_counts_only_on_a_single_node` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

3,000 keys were counted as 1,995 or 4,004.

## Cause

A node refused only during a move or after a join, and missed a finished move between known nodes.

## Fix

`DBSIZE` fails after any move since the connection opened, or since any client loaded a map.

## Cost

See [scan-trusts-stale-slot-map.md](scan-trusts-stale-slot-map.md).
