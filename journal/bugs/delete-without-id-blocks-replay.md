# A delete without a stored request ID blocks the replay of `AsyncClient`

- ID: g-tools-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `test_a_replay_can_start_with_a_delete_without_a_stored_id` in `tests/clients/test_async_failures.py`

## Symptom

A stream submits `DEL` without a request ID, and later a write of that key with one, which fails. All 30 replays then failed at the `DEL`, on a healthy cluster.

## Cause

The replayed `DEL` has a new ID, so it counts as a new write and is [withheld behind the failed one](abandoned-submit-is-resent.md).

## Fix

A replay uses [a new writer](../stream-writer.md), which withholds nothing, and whose `submit` requires a request ID.

An earlier fix was built and rejected: after `flush` had raised, an equal delete of the same task kept the position of its first attempt. The replay then ended, but lost an acknowledged write.
In the stream `DEL`, `HSET a`, `HSET b`, where only the last had failed, the `DEL` ran again, `HSET a` was skipped by its ID, and `flush` succeeded with only `b` stored.

The client also sees the same calls as for a new delete that follows the failed write. Admitting that would let the write restore the key, and giving it the first attempt's ID would acknowledge a delete that never runs.
Running the failed write first, as the earlier package did, lets the replayed `DEL` remove it without an error.

## Cost

None
