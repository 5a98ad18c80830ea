# Reads of large values run far ahead of `max_commands_per_second`

- ID: 0.3/last-check-2
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_reads_of_large_values_keep_to_the_rate` in `tests/known_bugs/test_rate_limits.py`

## Symptom

A user with a limit of 20 commands a second got about 250 reads a second of 1 MB values.

## Cause

Delayed replies beyond 4 MiB are sent at once, until the user's debt limit of 32,768 commands.

## Fix

None yet. Stopping such a connection instead [let a delayed write undo a delete](rate-limit-delays-replies.md).
