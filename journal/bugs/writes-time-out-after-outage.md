# Writes time out for over a minute after an outage that filled the queues

- ID: K13
- State: open
- Found by: the outage scenario on 40 nodes
- Test: `writes_succeed_within_a_minute_after_an_outage_that_filled_the_queue` in `crates/tierkv-server/tests/server/slow_stores.rs` (expected to fail)

## Symptom

After 20 minutes without the store, [some writes still timed out 120 s later](../../docs/performance/fleet.md#scenarios). The limit is 60 s, and the final check of the data was not finished.
Two nodes with 983 MB queued had timeouts for 66 s on a link of 200 Mbit/s, for 31 s at 400 Mbit/s, and for 1 s without a cap.
A node with 2 threads [did not drain 1 GB in 120 s](../scenarios.md).

The test has a tenth of the sizes, and a link that carries the queue in 40 s. Writes still time out after 120 s. With four times the bandwidth it meets the limit.

## Cause

Not proven. New writes are admitted as soon as the queue has room, and then time out behind the backlog. Flushes probably compete with it for the link.

## Fix

No fix was tried.

## Cost

None.
