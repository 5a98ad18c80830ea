# Beside a slow store, a starting node accepted a fast clock

- ID: 0.3/cluster-19
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `slow_reply_validates_a_first_wall_clock_only_together_with_a_peer` in `crates/tierkv-engine/src/clock/validator_tests.rs`; `slow_reply_validates_no_clock` in `crates/tierkv-store/src/clock.rs`

## Symptom

The only node started with a clock that was 5.5 s fast, while each request took 4 s. Keys expired about 5 s early.

## Cause

The first validation accepted a wall clock near any time that the date allowed, and that range grows with the round trip. The tools did the same.

## Fix

A first or corrected wall clock must be near the date wherever in the round trip that was taken, or else also near a peer's clock. A tool tries three replies, and then fails.

## Cost

While every reply takes over about 2 s, a lone node with a right clock starts in a dispute, and tools that need the time fail. One fast reply ends that.
