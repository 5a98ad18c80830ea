# A node that is cut off with an entry-only node advises `node forget` for healthy owners

- ID: 0.3/final-check-6
- State: open; a side effect of the fix of [failover beside dead entry-only nodes](dead-entry-nodes-prevent-failover.md)
- Found by: an independent model tester of the fixes
- Test: the expected failure `test_known_bug_node_that_reaches_only_an_entry_node_advises_no_forget` in `tests/known_bugs/test_partitions.py`

## Symptom

One of ten storage nodes and an entry-only node were partitioned from the rest. The storage node logged ten or more warnings that a namespace has no owner, with the advice to run `tierkv node forget`. No takeover happened, and no write failed. 0.3.0 logged none.

## Cause

The node waits 450 ms for an answer to its challenge. The majority polls every 50 ms only after an eighth of the storage nodes has failed, and otherwise once a second.

## Fix

Not tried. Before `node forget`, check that the named node has stopped.
