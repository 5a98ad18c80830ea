# The replay after a failed flush restored an erased key

- ID: clients-4
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_replay_after_a_refusal_does_not_restore_a_deleted_key` in `tests/clients/test_async_failures.py`

## Symptom

After a reload of the users, an `HSET` got `NOAUTH`, and the `ERASE` behind it ran on a new connection. The replay applied the `HSET`, and skipped the `ERASE` as a repeat.

## Cause

Only `IndeterminateError` held back later writes of a key. Also, a denied repeat hid that an earlier attempt may have applied.

## Fix

Every error that is not the write's recorded result holds back later writes. A changed user logs in again. A denial after an earlier attempt
is an `IndeterminateError`, as is any unrecognized failure after a send.

## Cost

`Client` reports a failed login as the cause of an `IndeterminateError`, because redis-py's own resends are not visible to it.
