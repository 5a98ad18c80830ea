# AsyncClient resent a failed submit that its application never replayed

- ID: test-scan-5, test-scan-6, test-scan-7, f-server-6, f-server-8, g-tools-1
- State: fixed
- Found by: an independent model tester of the Python package
- Test: `test_an_abandoned_submit_does_not_undo_a_delete` in `tests/clients/test_async_failures.py`

## Symptom

A `submit` with a stored request ID failed, and the application neither replayed it nor closed the client. Another client erased the key.
A later write then resent the failed one, which restored its fields. On a `CORRUPT` key, the resend also failed every `flush`.
Past 20,000 failed writes the client forgot the oldest, so an `ERASE` overtook one, and its replay restored the key.

## Cause

The [fix for the order of a replay](write-overtakes-failed-submit.md) resent such writes. The client cannot know whether a replay will follow.

## Fix

The client resends nothing, and refuses the writes that would overtake a failed one. It first asks the cluster whether either request ID has run,
which admits the start of a replay, and unblocks a key whose stream another process has replayed. The question is an `IMPORT` with a future source time under that ID:
every node with an endpoint answers it, and records nothing. At [the limit](unsent-submit-is-forgotten.md) the client refuses all writes, and forgets none.

An invalid write leaves no record of its ID, so at first it was refused in every replay, which never ended. The client now also admits its latest 20,000 submits that got an error.

At first a refusal also stopped every `submit`, so consumers with a shared client and common keys interrupted each other's replays without end.
A refused submit with a stored ID now fails only `flush`, and among submits it blocks only those of its own task, unless one of the two deletes. Without that exception, its replay undid another consumer's `ERASE`.

A resend after a check of the ledger was rejected. A delete can arrive between the two, and the resend would still replace other clients' writes.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

Until a failed submit is replayed, that client's later writes of its key fail, after one more round trip. An application that never replays must create a new client.
So must one whose replay repeats a delete or a `write` of that key without a stored ID.
