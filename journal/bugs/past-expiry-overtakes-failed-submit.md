# A delete by `EXPIRE 0` overtook a failed submit, whose replay restored the key

- ID: u-clients-1
- State: fixed
- Found by: an independent model tester of the Python package
- Test: `test_a_replay_after_a_refusal_does_not_restore_a_deleted_key` in `tests/clients/test_async_failures.py`

## Symptom

A `submit` with a stored request ID failed. A later `submit` of `EXPIRE key 0` without an ID was acknowledged, and the replay then restored the key.

## Cause

A submit without an ID waits for failed writes only if it deletes. `AsyncClient` recognized a delete by five command names.

## Fix

Every write counts as a delete unless it is known to remove no key and no field. Commands with an expiry count if their TTL is not positive, or their absolute time is at most 60 s ahead.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

Without a stored ID, these commands [can block a replay](delete-without-id-blocks-replay.md), as `DEL` can.
