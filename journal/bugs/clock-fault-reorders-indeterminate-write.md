# After a clock fault, a write that got `INDETERMINATE` could apply after a later one

- ID: 0.3/review-1, 0.3/clock-check-1, 0.3/clock-check-2
- State: partly fixed
- Found by: an independent model reviewer of [the fix of N30](lost-write-in-outage-closes-connection.md), and an independent model tester of the first fix
- Test: `entry_node_whose_*`, `owner_whose_monotonic_clock_jumps_ends_its_links`, `write_whose_arrival_is_in_the_future_does_not_follow_a_delete` and the expected failures `known_bug_write_expires_*` in `crates/tierkv-server/tests/server/late_responses.rs`

## Symptom

A forwarded `INCR` was delayed by packet loss, and got `INDETERMINATE`. An `INCRBY 10` on the owner's endpoint then returned 10, and the counter became 11. Real processes with shifted clocks showed that in these cases:

- The entry node's monotonic clock jumped 10 s forward.
- The owner was suspended for 7 s in an outage of the store, and none of its clocks counted that.
- The owner's monotonic clock jumped 10 s forward, and it had the longer `write_timeout`.
- All clocks of the entry node jumped 6 s forward while the link was idle. A later `SET` then followed a `DEL`, so the key returned.

## Cause

F6 answers once the write has expired on its owner. The entry node judged that by its monotonic clock alone.
After a hidden suspension, or a jump of all clocks of the entry node, the link's clock offset is too high. A write that was sent meanwhile then seemed to arrive in the future, so it had not expired, and A3 saw no later write.
The owner converts an expiry to its boot clock with the lead from the link's creation, and noticed only a growth of that lead.

## Fix

- If an entry node's monotonic clock has gained over 10 ms on its boot clock, its existing links have no reply deadline, as in 0.3.0: it waits for the response, or disconnects the client.
- An owner refuses a write whose arrival is over 10 ms after its receipt. The response corrects the offset, and a write that has no reply yet is sent again.
- An owner whose monotonic clock has gained over 10 ms on its boot clock ends its existing links.
- The entry node checks each link every 0.1 s. A gap of over 1 s is a pause or a jump of all its clocks, so the link has no reply deadline until a message of the owner confirms the earlier offset within 0.5 s. After a jump none does.

The first three compare bounds that a preemption can only move away from the threshold.
Two other rules were dropped, because an idle link has a heartbeat only every 5 s. A maximum age of the offset would have missed shorter jumps. A lower offset after a gap would have made the owner refuse writes after a mere pause.

## What remains

| Fault | Why no node detects it |
|---|---|
| All clocks of the entry node jump together by at most 1 s, or after the write's link has failed | A short jump looks like a busy thread or a slow network, and a failed link has no checks. A jump below a tenth of `write_timeout` is harmless |
| A hidden suspension, if the write was sent before it, or is delivered later after its end than it was sent after its start | The arrival is in the owner's past, and the suspension looks like a short network delay |

If the write was sent before the fault, A3 still refuses it behind a conflict, so only increments pass each other. Only the owner's confirmation could close both cases, and waiting for that is N30.

## Cost

One comparison for each forwarded write. If the rates of two clocks differ by over 0.1%, a write can take one more round trip.
After a jump, or after a pause of over 1 s until the owner's next message, a lost write that no fence or takeover settles closes its connection, as in 0.3.0. On an idle link, that message takes up to 5 s.
