# AsyncClient resends a failed submit that its application never replays

- ID: test-scan-5, test-scan-6, test-scan-7
- State: partly fixed
- Found by: an independent model tester of the Python package
- Test: `test_an_abandoned_submit_does_not_undo_an_erasure` in `tests/clients/test_async_failures.py`

## Symptom

A `submit` with a stored request ID fails, and the application neither replays it nor closes the client. Another client erases the key.
A later write then resends the failed one, which restores its fields. On a `CORRUPT` key, the resend also failed every `flush`.

## Cause

The [fix for the order of a replay](write-overtakes-failed-submit.md) resends such writes. The client cannot know whether a replay will follow.

## Fix

At first any write or `flush` caused the resend. Now only a write of the same key does, so other keys and `flush` are unaffected.
The manual also said that a refused `submit` is resent; it was never queued, and is not.

The case of the same key is open. Without the resend, the documented replay restores an erased key, which is worse. Refusing the key's writes
until the replay was not built: it blocks the key for good if another process has replayed the stream, and it must remember the ID of every
applied write to admit the start of a replay. A command that asks whether an ID has run would make that refusal practical.

## Cost

None.
