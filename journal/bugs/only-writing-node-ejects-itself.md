# While all log uploads hang, the only writing node ejects itself, and its cached reads fail

- ID: 0.3/probe-check-1
- State: open
- Found by: an independent model tester
- Test: `test_known_bug_only_writing_node_serves_cached_reads_while_all_log_uploads_hang` in `tests/known_bugs/test_outages.py`

## Symptom

The store answered no upload of a log, for any node, but all other requests. One of four nodes had writes, and it ejected itself after 13 s. No node took over.
From 30 s until the store recovered, reads of its cached rows got `UNAVAILABLE`, against P6. 0.3.0 fails too.

It takes namespaces without a replica, as with two zones or `standby_interval=0`. With writes on all nodes, the reads continue.

## Cause

Inferred: idle neighbors report no stall, so the fault appears to be the node's own. The planned move then stops the reads while its commit hangs.
[The fix of a missed upload stall](upload-stall-is-missed-after-ejection.md) extends this to the two minutes after an ejection.

## Fix

None was tried.

## Cost

None.
