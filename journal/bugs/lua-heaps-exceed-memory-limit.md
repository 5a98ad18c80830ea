# The Lua heaps of many threads take a node beyond `memory_limit`

- ID: 0.3/values-9
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_lua_heaps_of_all_threads_are_bounded` in `tests/known_bugs/test_memory.py`

## Symptom

Eight clients ran scripts within their limits on lists of 13 MB. A node with eight threads and a limit of 256 MiB reached 442 MiB.

## Cause

Each thread's Lua heap and buffers are outside the memory budget.

## Fix

Not tried.
