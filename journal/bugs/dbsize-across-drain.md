# `DBSIZE` omitted the keys of a draining node, or counted them twice

- ID: history-9, leads-18
- State: fixed
- Found by: an independent model tester of client histories
- Test: `count_fails_on_both_sides_of_a_drain` in `crates/tierkv-server/tests/server/keyspace.rs`

## Symptom

3,000 keys were counted as 1,995 or 4,004.

## Cause

A node refused only during a move or after a join, and missed a finished move between known nodes.

## Fix

`DBSIZE` fails after any move since the connection opened, or since any client loaded a map.

## Cost

See [scan-trusts-stale-slot-map.md](scan-trusts-stale-slot-map.md).
