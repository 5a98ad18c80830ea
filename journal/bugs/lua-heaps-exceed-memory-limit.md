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

**Still open.** The peak grows with the threads, also with `LLEN` in place of `LRANGE`, and with an allocator that kept no freed memory. A trace of the live allocations showed loads of the cold lists: each thread that had fetched one held the decoded block, the SSD cache's insert and the record, 170 to 220 MiB in all. In an attempt, a lookup reserved those three copies of a block of 1 MiB or more, from a total of the size of the compaction pool.

Peak MiB in rounds of 64 clients, with a limit of 256 MiB and four nodes on four cores. The later build has no full optimization, and starts 7 to 12 MiB higher.

| Threads, SSD cache | Now | With the attempt |
|---|---|---|
| 32, none | 299 to 370 | 209 to 230 |
| 32, 64 MiB | 308 to 365 | 282 to 345 |
| 8, 64 MiB | 266 to 298 | 230 to 291 |

It was undone, because an independent model tester showed worse with four threads. Waiting lookups held their downloads outside every budget, which raised a peak from 254-272 to 300-334 MiB, and reads of 15 MB starved beside those of 4 MB.

The SSD cache's copies of a large row are also outside the budget: those of its reads, of its pending inserts, and of their write. They took about 110 MiB in the trace. Those of a read outlast a wait for the disk, so a reservation for them could make other reads wait for a stalled disk, and was not built.
The peak depends on timing, so the expected failure is skipped if it stays within the bound. By default, a node of 256 MiB has at most four threads.

## Cost

On a small node, large scripts that run at the same time must be repeated.
