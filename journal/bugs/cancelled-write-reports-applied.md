# A write that a replay had cancelled was later reported as applied

- ID: u-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: none; the client cancels no write

## Symptom

A `write` failed, and the replay of a later submit of its key cancelled it. After the erasure deadline its repeat raised `AlreadyAppliedError`, although it had never run.

## Cause

The client cancels a write by running a no-op under its request ID. Erasure removes the reply and the argument digest of that record, so the node then answers `APPLIED`.

## Fix

Before it cancels a write, the client records a second request ID that is derived from the first. After `APPLIED`, both clients of the package ask whether that marker exists.
If so, they raise `IndeterminateError` with the cause `CANCELLED`: a delayed attempt can have run between the marker and the cancellation.
A list in the client was rejected, because another process can repeat the write. Other libraries do not ask, and still see `APPLIED` for such an ID.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

One more round trip after `APPLIED`. A cancellation takes two more round trips, and leaves a request record that is kept forever.
