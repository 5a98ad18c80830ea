# `APPEND` and `SETRANGE` of cold large rows passed `memory_limit` and the queue limit

- ID: K16, 0.3/N24
- State: partly fixed
- Found by: the project's own measurements; an independent model tester reproduced it
- Test: `appends_to_cold_large_rows_stay_within_the_queue_limit` and the expected failure `known_bug_appends_to_loaded_large_rows_stay_within_the_queue_limit` in `crates/tierkv-engine/tests/engine/large_requests.rs`; `replaced_large_rows_are_freed_before_they_add_up` in `crates/tierkv-cache/src/ram/row_tests.rs`

## Symptom

With rows of 16 MB, a node of 512 MiB reached 619 MiB, and its queue 1.5 times its limit.

## Cause

A large row was loaded whenever the queue was below its limit, although its write then makes three more copies.

## Fix

A row above 256 KiB is loaded only if the queue has room for four copies, or is three quarters empty. Three runs then peaked at 419 to 485 MiB. The queue's gauge, which includes unflushed rows beyond their own limit, still reached 1.05 to 1.18 times its limit.

Later runs on a busy machine peaked at 384 to 559 MiB, with the gauge at up to 1.6 times the queue's limit. The gauges of two such runs showed two further causes:

- About 100 MiB were replaced rows, which were freed only once a second. From 8 MiB on, an index's rows are now freed after 50 ms. Two runs then showed 61 MiB of them, but still peaked at 586 and 591 MiB, under another load of the machine.
- **Still open.** The encoded log of a write, and a flush's copy of a large value, are charged to the queue after the write was accepted. Neither can wait for room, because only they free it. No new write is accepted above the limit.

Leaving room for those copies at each large write would halve the large writes that a small node queues, and was not built. All peaks were within the 20% that the manual allows.

## Cost

Such writes get `UNAVAILABLE` sooner.
