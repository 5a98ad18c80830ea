# With an unreachable owner, `SCAN` listed expired keys and omitted live ones

- ID: K5
- State: fixed
- Found by: the project's simulation
- Test: `scan_fails_if_it_cannot_reach_an_owner` in `crates/tierkv-server/tests/server/keyspace.rs`

## Symptom

`SCAN` contradicted `GET` at the owner.

## Cause

A node read another node's namespace from the store, and used its own clock if the owner did not answer.

## Fix

Such pages now come from the owner, over a peer link, or the call fails. The simulation's scan oracle covers keys that can expire again.

## Cost

A scan fails while an owner is unreachable, or runs 0.1.0.
