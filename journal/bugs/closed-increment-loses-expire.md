# A closed connection's `INCR` applied, and the `EXPIRE` behind it was dropped

- ID: test-order-5
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `increment_of_a_closed_connection_keeps_its_expiry` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

The counter never expired.

## Cause

Since the [stricter rule for deletes](delayed-delete-after-partition.md), another client's earlier increment superseded the `EXPIRE`, but not the `INCR`.

## Fix

Earlier increments do not supersede an expiry command whose own write is the key's latest.

## Cost

None
