# `APPEND` and `SETRANGE` of cold large rows passed `memory_limit` and the queue limit

- ID: K16
- State: partly fixed
- Found by: the project's own measurements; an independent model tester reproduced it
- Test: `appends_to_cold_large_rows_stay_within_the_queue_limit` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

With rows of 16 MB, a node of 512 MiB reached 619 MiB, and its queue 1.5 times its limit.

## Cause

A large row was loaded whenever the queue was below its limit, although its write then makes three more copies.

## Fix

A row above 256 KiB is loaded only if the queue has room for four copies, or is three quarters empty. Three runs then peaked at 419 to 485 MiB. The queue's gauge, which includes unflushed rows beyond their own limit, still reached 1.05 to 1.18 times its limit.

In four later runs on a busy machine, the gauge reached 1.15 to 1.45 times its limit, and one node 537 MiB. That was not traced, and no test shows it.

Two more runs with 100 such rows and no SSD cache peaked at 384 and 500 MiB, so there is no failure for a test to expect. 537 MiB is also within the 20% that the manual allows for peaks. The gauge was not measured again.

## Cost

Such writes get `UNAVAILABLE` sooner.
