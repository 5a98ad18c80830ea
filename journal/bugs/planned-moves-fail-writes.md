# A rolling restart and growth fail a few writes

- ID: K20
- State: open
- Found by: measurements on 40 nodes
- Test: `known_bug_joining_node_fails_no_write_on_a_slow_store` in `crates/tierkv-server/tests/server/slow_stores.rs` (expected to fail)

## Symptom

[A rolling restart](../fleet.md#faults-on-the-direct-port) failed 121 writes, all at one generator that lacked CPU time. During growth from 3 to 40 nodes, 52 writes got `TRYAGAIN`.

The test gets the same error when a node joins while each store request takes 500 ms. No write fails before the join, or with 300 ms. No test shows the rolling restart's failures: the stop of one of two nodes failed no write with store requests of 500 to 700 ms, and with 800 ms writes failed before it.

## Cause

A write is held for at most 2.8 s, and a move needs several store requests in sequence. Whether slow requests also caused the failures on 40 nodes is unknown.

## Fix

A longer hold would pass the `write_timeout` of 3 s, so a fix needs fewer store requests in a move. [Earlier work](../planned-moves.md) ended the failed reads, and raised the hold from 0.7 s.

Two attempts to remove requests failed, and neither was kept:

| Variant | Failed writes in the test | Rule that it weakens |
|---|---|---|
| Unchanged | 21 | |
| The head is read with two concurrent requests, instead of three in sequence | 10 | H2 |
| Also no check for a later head after the activation | 2 | M4 |

A longer hold alone does not suffice either. In a later run, 15 writes failed with the hold of 2.8 s, 12 with the whole `write_timeout`, and still 4 with 4 s.

## Cost

None.
