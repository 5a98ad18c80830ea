# The graceful stop of another node fails a rate-limited pipeline

- ID: 0.3/final-check-5
- State: fixed; it was a side effect of the first fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester of the fixes
- Test: `test_limited_pipeline_succeeds_while_another_node_stops` in `tests/known_bugs/test_rate_limits.py`

## Symptom

A pipeline of 4,500 `SET`s waited for a limit of 500 commands a second, with no other client. Another node got `SIGTERM` after 3 s. In two runs, 785 and 766 writes got `UNAVAILABLE`, although a graceful stop should only delay commands. 0.3.0 refused none.

## Cause

A write that has waited 2 s counts as one of a closed connection, and the activation of a namespace is a conflict for each of its keys.

## Fix

A waiting write no longer counts as closed. It [starts after 1 s, and its reply waits](rate-limit-delays-replies.md).

## Cost

See that fix.
