# Dropped keys returned, from a write that had ended before the drop

- ID: 0.3/restore-10
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `drop_follows_the_writes_that_wait_for_their_rows` and `step_discards_an_abandoned_write` in `crates/tierkv-engine/tests/engine/waiting_requests.rs`

## Symptom

A write waited for a cold row, and got `INDETERMINATE` or lost its client. `tierkv drop` then exited 0, and the write's keys existed afterwards.

## Cause

The drop flushed only the evaluated writes. The waiting ones ran after it, against the tree without the prefix.

## Fix

Rule W12: `DROP` first discards the waiting requests whose result nobody can receive, and waits for the other earlier ones.
An `EXPIRE` that continues a write is never discarded, because its row would then stay forever. Refusing all waiting requests, as `FLUSHALL` does, would fail healthy writes of other keys.

## Cost

A drop waits for the cold loads that precede it: up to `read_timeout`, or 10 s more for a request with over 512 keys.
