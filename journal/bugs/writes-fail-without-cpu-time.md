# A node that lacks CPU time fails pipelined writes instead of slowing them

- ID: K18
- State: open
- Found by: the tier benchmark, and an independent model tester
- Test: `test_backfill_is_slowed_on_a_node_that_lacks_cpu_time` in `tests/clients/test_overload.py` (expected to fail)

## Symptom

With a healthy store and 8 busy processes on the node's only core, 99% of 640,000 writes from 128 connections failed. None failed with 16 connections and 4 busy processes.
One [benchmark run](../../docs/performance.md) failed 6,571 requests in a backfill, which was not reproduced.

The test pauses the node for 300 ms after every 10 ms, and 36% of the replies were `UNAVAILABLE` or `INDETERMINATE`. With pauses of 80 ms none was. Only timing shows it, so it may pass.

## Cause

Not diagnosed. Probably [flow control](../overload.md) admits more writes than such a node can commit within `write_timeout`.

## Fix

No fix was tried.

## Cost

None.
