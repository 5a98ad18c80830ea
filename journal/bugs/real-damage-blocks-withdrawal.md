# Real damage keeps the damage from wrong 404s from being withdrawn

- ID: K11
- State: partly fixed
- Found by: the project's own simulation
- Test: `damaged_block_keeps_only_its_own_range_from_being_withdrawn` and the expected failure `known_bug_lost_segment_does_not_keep_other_keys_from_being_withdrawn` in `crates/tierkv-tree/tests/tree/recovery.rs`

## Symptom

Wrong 404s made an intact object count as damaged. After another object of the same run was really damaged, all keys of the first stayed `CORRUPT`.

## Cause

A withdrawal must read the run's own records, which may be newer, and gave up the whole range if any was unreadable.

## Fix

The range of a table segment is withdrawn except in the positions of the unreadable blocks. Simulation seeds combine real damage with wrong replies again.

Keys in those positions stay errors, because the lost blocks may hold newer versions; for a missing segment that is its whole range ([no filter is left](lost-segment-hides-older-keys.md)). In the expected failure, a later delete of a key could have been merged into the lost segment, and nothing that remains shows whether it was. So no rule on today's objects can pass it and also keep that key deleted.
The range of a log also stays while another log of its provisional run, or a segment under it, is damaged. The simulation allows `CORRUPT` in such ranges. With both faults forced in every seed, 5 of 1,500 seeds had one.

## Cost

A withdrawal reads its range twice.
