# A queued `FLUSHALL` started after its connection had closed

- ID: leads-3
- State: fixed
- Found by: an independent model tester that followed earlier leads
- Test: `flush_does_not_start_after_its_connection_has_closed` in `crates/tierkv-server/tests/server/flushes.rs`

## Symptom

A client pipelined `SET`, `WAIT`, `FLUSHALL` and closed. A later acknowledged `SET` was deleted.

## Cause

`FLUSHALL` passed only the age check of the write gate.

## Fix

Rule A6; see [abandoned-flushall.md](abandoned-flushall.md).

## Cost

A client that closes its sending half behind `FLUSHALL` gets `UNAVAILABLE`, because a node cannot tell that from a close.
