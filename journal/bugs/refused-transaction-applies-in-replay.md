# A transaction that was refused as too large applied in a replay, after an erasure

- ID: t-clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `repeat_of_a_refused_transaction_does_not_undo_a_delete` in `crates/tierkv-server/tests/server/transaction_work.rs`; `test_a_replay_after_a_refusal_does_not_restore_a_deleted_key` in `tests/clients/test_async_failures.py`

## Symptom

400 `HSET`s of a 12 MB hash were refused, and the `ERASE` behind them ran. In the replay the row was small, so the `HSET`s applied, and the `ERASE` was skipped as a repeat.

## Cause

The limits depend on the stored rows, but their refusal left no record of the request ID.

## Fix

The refusal is the recorded reply of its request ID. For nodes of earlier releases, `AsyncClient` records the ID of such a submit itself.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced the client's part.

## Cost

Such a refusal waits for a commit, and the parts of the split transaction need new request IDs.
