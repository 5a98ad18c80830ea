# A rate-limited pipeline fails beside deletes of other keys

- ID: 0.3/final-check-2
- State: fixed; it was a side effect of the first fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester of the fixes
- Test: `test_limited_pipeline_succeeds_beside_deletes_of_other_keys` in `tests/known_bugs/test_rate_limits.py`

## Symptom

A pipeline of 4,500 `SET`s waited for a limit of 500 commands a second. Another user sent bulk `SET`s and up to 400 `DEL`s a second, all of other keys. In two runs, 78 and 60 writes got `UNAVAILABLE`. 0.3.0 refused none.

## Cause

From the code: a write that has waited 2 s counts as one of a closed connection. After an eviction, `get_max_delete_time` is only an upper bound, which deletes of other keys raise.

## Fix

A waiting write no longer counts as closed. It [starts after 1 s, and its reply waits](rate-limit-delays-replies.md).

## Cost

See that fix.
