# Cancelling many waiting submits of one key blocked the event loop of `AsyncClient`

- ID: z-clients-2
- State: fixed
- Found by: an independent model tester of the clients
- Test: none; the client keeps no list of failed writes

## Symptom

Cancelling 10,000 submits of one key that waited at `max_pending_writes` blocked the event loop for 58 s. A reproduction that cancels them in random order took 102 s.

## Cause

The [fix that remembers cancelled submits](cancelled-submit-is-forgotten.md) sorted all failed writes of the key after each out-of-order insertion.

## Fix

An insertion only marks the key as unsorted, and `find_blockers` sorts it once. The reproduction takes 0.9 s.

A writer now [fails permanently](../stream-writer.md) at its first error, which replaced that mechanism.

## Cost

None.
