# A node that was cut off with an entry-only node advised `node forget` for healthy owners

- ID: 0.3/final-check-6
- State: fixed; a side effect of the fix of [failover beside dead entry-only nodes](dead-entry-nodes-prevent-failover.md)
- Found by: an independent model tester of the fixes
- Test: `node_that_reaches_only_an_entry_only_node_names_no_running_owner_as_unreachable` in `crates/tierkv-cluster/tests/cluster/failover.rs`; `tests/known_bugs/test_partitions.py`

## Symptom

One of ten storage nodes and an entry-only node were partitioned from the rest. The storage node logged ten or more warnings that a namespace has no owner, with the advice to run `tierkv node forget`. No takeover happened, and no write failed. 0.3.0 logged none.

## Cause

The node waits 450 ms for an answer to its challenge. The majority polls every 50 ms only after an eighth of the storage nodes has failed, and otherwise once a second.

## Fix

A node that reaches no storage node uses the short wait only in a cluster of up to eight, where its own failure makes the others poll quickly (P3).

## Cost

The last of nine or more storage nodes waits 3 s before it takes over.
