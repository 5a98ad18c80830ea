# On a busy node, a write that waited for the rate limit replaces a later write

- ID: 0.3/final-check-1
- State: open; a side effect of the fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester of the fixes
- Test: the expected failure `test_known_bug_delayed_write_does_not_replace_a_later_write_on_a_busy_node` in `tests/known_bugs/test_rate_limits.py`

## Symptom

A pipeline of 1,100 `SET`s waited for a limit of 100 commands a second. After 5 s, another user overwrote all of its keys, while a third client wrote other keys in bulk. In two runs, 132 and 236 keys ended with the earlier value. An idle node and 0.3.0 had none. With 2,500 keys, 5 ended so without the third client too.

## Cause

`mark_overdue` sets `ignores_evicted_stores`, and a busy node's table of recent writes evicts the later `SET` within seconds.

## Fix

Not tried. Keep a limited user's pipelines shorter than 2 s of its rate.
