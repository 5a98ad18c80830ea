# After a clock fault, a write that got `INDETERMINATE` could apply after a later one

- ID: 0.3/review-1
- State: partly fixed
- Found by: an independent model reviewer of [the fix of N30](lost-write-in-outage-closes-connection.md)
- Test: `entry_node_whose_monotonic_clock_jumps_*`, `write_whose_arrival_is_in_the_future_does_not_follow_a_delete` and the expected failure `known_bug_write_expires_in_a_hidden_suspension_of_its_owner` in `crates/tierkv-server/tests/server/late_responses.rs`

## Symptom

A forwarded `INCR` was delayed by packet loss, and got `INDETERMINATE`. An `INCRBY 10` on the owner's endpoint then returned 10, and the counter became 11. Real processes with shifted clocks showed that in two cases:

- The entry node's monotonic clock jumped 10 s forward.
- The owner was suspended for 7 s in an outage of the store, and none of its clocks counted that.

In the second case a `SET` also followed a `DEL`, but only on simulated time.

## Cause

F6 answers once the write has expired on its owner. The entry node judged that by its monotonic clock alone.
After a hidden suspension, the link's clock offset is too high. A write that was sent meanwhile then seemed to arrive in the future, so it had not expired, and A3 saw no later write.

## Fix

- If an entry node's monotonic clock has gained over 10 ms on its boot clock, its existing links have no reply deadline, as in 0.3.0: it waits for the response, or disconnects the client.
- An owner refuses a write whose arrival is over 10 ms after its receipt. The response corrects the offset, and a write that has no reply yet is sent again.

Both compare bounds that a preemption can only move away from the threshold.

## What remains

| Fault | Why no node can detect it |
|---|---|
| All clocks of the entry node jump together. On Linux they share one clock source, so a fault of that source does this | It looks like a pause of the process, after which the write has expired |
| A hidden suspension, if the write was sent before it, or is delivered later after its end than it was sent after its start | The arrival is in the owner's past, and the suspension looks like a short network delay |

If the write was sent before the fault, A3 still refuses it behind a conflict, so only increments pass each other. Only the owner's confirmation could close both cases, and waiting for that is N30.

## Cost

One comparison for each forwarded write. If the rates of two clocks differ by over 0.1%, a write can take one more round trip.
