# A move whose request had timed out held writes for 1.3 s longer

- ID: 0.3/handover-timeout
- State: fixed
- Found by: `moves_that_outwait_their_handover_request_hold_writes_only_briefly`, which failed in 10 of 100 runs
- Test: that one, in `crates/tierkv-cluster/tests/cluster/moves.rs`

## Symptom

With store requests of 200 ms, a planned move held writes for 3.3 s instead of 2 s, so they would have failed.

## Cause

After 30 s without an answer, the target started again by reading the head and warming its caches. If the owner began the queued move just then, nothing noticed that for over a second.
The test's outcome varied because the waiters of the move limit wake in random order.

## Fix

The target keeps polling the owner from its first request on, also while it prepares the next one. In 100 runs, the longest of 3,900 holds took 2.2 s.

## Cost

Four datagrams a second for each move that waits for its next request.
