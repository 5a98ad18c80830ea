# An abandoned write restored its key after a `FLUSHALL` that another node had received

- ID: history-10
- State: fixed
- Found by: an independent model tester of client histories
- Test: `abandoned_write_does_not_follow_the_flush_of_another_node` in `crates/tierkv-server/tests/server/flushes.rs`

## Symptom

The endpoint held a `SET` whose client had closed. It ran after an acknowledged `FLUSHALL`.

## Cause

Only the node that received `FLUSHALL` recorded its time.

## Fix

Each owner records when it starts a clear. A write holds the same lock from its check until it is queued.

## Cost

None
