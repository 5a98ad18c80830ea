# On a busy machine with many cores, a node exceeded a small `memory_limit`

- ID: 0.3/memory-threads
- State: fixed
- Found by: `node_stays_within_its_limit_under_load_and_in_an_outage`, which peaked at 266 and 290 MiB of 256 beside other jobs
- Test: that test, and `default_thread_count_follows_the_memory_limit`, in `crates/tierkv/tests/process/memory.rs`

## Symptom

The peak of the test's load of 400 MB, on five cores, from one run each:

| Event loops | No other process | Beside 10 busy processes |
|---|---|---|
| 5 | 166 MiB | |
| 8 | | 206 MiB |
| 16 | | 243 MiB |
| 32 | 214 MiB | **258 MiB** |

At the highest peak, the pools that report their use held under 30 MiB.

## Cause

The default was one event loop for each core, whatever the limit. The excess follows their number, so it is in the threads' own heaps, which the budget does not count.

## Fix

The default is at most one loop for each 64 MiB of `memory_limit`.

## Cost

A node with less than that for each core uses fewer cores. An explicit `threads` is not limited.
