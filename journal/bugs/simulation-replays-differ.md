# Some simulation seeds did not replay identically

- ID: simulation-replay
- State: fixed
- Found by: a model developer's run of the simulation's tests
- Test: `seed_replays_identically_also_on_another_thread` in `tests/simulation/tests/simulation/seeds.rs`

## Symptom

One of 300 seeds differed in about half of its replays. The test failed now and then once a change had made that one of its 60 seeds. No node answered wrongly.

## Cause

The rounds of a node's standbys run in one task, and each waited on a `watch` channel for a change of the layout. That channel wakes its waiters in a random order, and the simulation orders only whole tasks.

## Fix

A wait for a layout uses a `Notify`, whose order is fixed.

## Cost

None.
