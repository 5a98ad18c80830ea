# On a busy node, a write that waited for the rate limit replaces a later write

- ID: 0.3/final-check-1
- State: fixed; it was a side effect of the first fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester of the fixes
- Test: `test_delayed_write_does_not_replace_a_later_write_on_a_busy_node` in `tests/known_bugs/test_rate_limits.py`

## Symptom

A pipeline of 1,100 `SET`s waited for a limit of 100 commands a second. After 5 s, another user overwrote all of its keys, while a third client wrote other keys in bulk. In two runs, 132 and 236 keys ended with the earlier value. An idle node and 0.3.0 had none. With 2,500 keys, 5 ended so without the third client too.

## Cause

`mark_overdue` sets `ignores_evicted_stores`, and a busy node's table of recent writes evicts the later `SET` within seconds.

## Fix

A command that has waited 1 s [starts, and its reply waits](rate-limit-delays-replies.md). The later write then follows it, whatever the table has evicted.
Counting evicted writes as conflicts would fail limited backfills on busy nodes, and an exact table has no bounded size. Both were argued, not built.

## Cost

Beyond the user's debt limit of at least 32,768 commands, a write still waits, and [is refused behind a conflict](write-beyond-debt-limit-undoes-later-write.md).
