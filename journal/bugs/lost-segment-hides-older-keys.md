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

No rule for reads can fix it. Take two histories whose lost segments have the same size, key count and range, and of which one deletes an older key. The remaining objects differ only in checksums, so a read that returns the key in one returns a deleted key in the other.
Data that is already stored can therefore not be helped. New data would need a second stored copy of every filter, which is a format change and a further PUT for each segment. That was not implemented.

## Cost

None
