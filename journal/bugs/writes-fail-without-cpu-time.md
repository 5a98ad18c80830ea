# A node that lacks CPU time fails pipelined writes instead of slowing them

- ID: K18
- State: open
- Found by: the tier benchmark, and an independent model tester
- Test: the expected failure `known_bug_backfill_is_slowed_on_a_node_that_lacks_cpu_time` in `crates/tierkv-server/tests/server/flow_control.rs`, on simulated time; on a real process, `test_backfill_is_slowed_on_a_node_that_lacks_cpu_time` in `tests/clients/test_overload.py` (expected to fail)

## Symptom

With a healthy store and 8 busy processes on the node's only core, 99% of 640,000 writes from 128 connections failed. None failed with 16 connections and 4 busy processes.
One [benchmark run](../../docs/performance.md) failed 6,571 requests in a backfill, which was not reproduced.

The test pauses the node for 300 ms after every 10 ms, and 36% of the replies were `UNAVAILABLE` or `INDETERMINATE`. With pauses of 80 ms none was. Only timing shows it, so it may pass.

## Cause

[Flow control](../overload.md) has fixed minimums: 16 MiB for a thread, 128 KiB for a late connection, and any write that has waited for 2 s. The node beside 8 busy processes acknowledged 11 MB in 20 s, and had 68 MB queued at the end.
Of its 640,000 writes, 11% timed out, 9% were refused with `OOM`, and 78% did not start within `write_timeout`. Only replies that are less than 1 s apart renew that deadline.

## Fix

Two changes were tried, with two or three tests at a time on four cores:

| Variant | Runs without a failed write |
|---|---|
| Unchanged | 0 of 12 |
| Replies up to 3 s apart renew the deadline | 0 of 4 |
| The windows of a thread and of a connection are a sixteenth as large | 2 of 4 |
| Both | 3 of 4 |

Neither was kept. With small windows, over 99% of the writes failed in the remaining runs, and [half of the thread's window](../overload.md) already delayed writes on a healthy node.
Windows that shrink only while the thread is over 60 ms late made the simulated test worse: 81% to 82% of its writes failed instead of 33%, whether they shrank by a factor of 4, 16 or 64.
A longer deadline would weaken the rule against [abandoned writes](../../docs/reference/guarantees.md#abandoned-writes).

## Cost

None.
