# For two minutes after any ejection or return, a node with stalled uploads kept its namespaces

- ID: 0.3/upload-stall-check
- State: fixed
- Found by: an independent model tester
- Test: `node_that_cannot_flush_hands_over_after_the_return_of_another` in `crates/tierkv-cluster/tests/cluster/slow_nodes.rs`

## Symptom

One node was ejected repeatedly, and another lost its large packets to the store. The writes of the second kept failing, and its `upload_stall_seconds` stayed at 4.

## Cause

An upload counts as stalled only while the store answers another upload every 2 s. On a node whose commits all hang, only the probes of the store check are answered.
After an ejection or a return, those start after 3 to 24 s instead of 150 ms. So the stall looked like an outage, and the metric stayed at its minimum after a timeout.

## Fix

A node sends one probe once its uploads have had no answer for 1 s, unless its neighbors lack CPU time.
On eight real nodes, the writes then recovered after 26 to 29 s in three runs; before, they did not within 75 s in two of three.

## Cost

At most one more small PUT a second. The node still waits while [another one uses up the limit on ejected nodes](several-broken-paths-eject-node-repeatedly.md).
The fix also extends [the loss of cached reads while all log uploads hang](only-writing-node-ejects-itself.md) to the two minutes after an ejection.
