# The Lua heaps of many threads took a node beyond `memory_limit`

- ID: 0.3/values-9
- State: partly fixed
- Found by: an independent model tester
- Test: `test_lua_heaps_of_all_threads_are_bounded` and the expected failure `test_known_bug_scripts_on_large_lists_stay_within_the_memory_limit` in `tests/known_bugs/test_memory.py`

## Symptom

Eight clients ran scripts within their limits on lists of 13 MB. A node with eight threads and a limit of 256 MiB reached 442 MiB.

## Cause

Each thread's Lua heap and buffers were outside the memory budget.

## Fix

Beyond its first MiB, a script reserves its heap and buffers from a total of the size of `client_buffer_limit`. One script at a time may exceed that total, so a script that runs alone is never refused. Any other gets `OOM`, which no request record keeps.
With only that, the tester's node still reached 309 to 344 MiB, because each refused script had first rendered its list. So a read of a collection now reserves the room for its reply in steps, and starts again after each.

**Still open.** The tester's case now peaks at 274 to 289 MiB, within the allowed 307. In one of four runs, the node had already reached 251 MiB before the scripts, and then 313. That was not traced.
More threads raise the peak. With 64 clients on those lists, the expected failure took a node with 32 threads to between 327 and 416 MiB, and one with a single thread to 224. The peak depends on timing, so that test is skipped if it stays within the bound.

## Cost

On a small node, large scripts that run at the same time must be repeated.
