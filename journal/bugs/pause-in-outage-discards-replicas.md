# One pause during an outage discards replicas until the outage ends

- ID: 0.3/replicas-3
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_replicas_outlast_a_pause_of_their_owner_in_an_outage` in `tests/known_bugs/test_replicas.py`

## Symptom

While the store was down, one of five nodes paused for 2 s. A third of all namespaces then had no replica. When that node was killed later, all reads of its keys failed.

## Cause

A new subscription replaces a current replica with one that starts only at a flush, which the outage prevents. A failed node also changes the standbys of healthy owners.

## Fix

Not tried.
