# On a cold node, one lost small segment makes most of its namespace `CORRUPT`

- ID: tiers-5
- State: open
- Found by: an independent model tester of the read path and cache tiers
- Test: the expected failure `known_bug_lost_segment_does_not_hide_older_keys_from_a_cold_node` in `crates/tierkv-tree/tests/tree/recovery.rs`

## Symptom

After a segment of 50 keys was deleted, a node with an empty cache returned `CORRUPT` for nearly all older keys. No answer is wrong.

## Cause

The only stored filter is in the lost object, and a flush spans the namespace. Nothing tells which older keys it replaced.

## Fix

No rule for reads can fix it: the remaining objects do not show whether the lost segment replaced or deleted an older key, so any value may be stale.
It needs a second stored copy of every filter, which is a format change and a further PUT for each segment. That was not implemented.

## Cost

None
