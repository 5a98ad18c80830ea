# A slow cache disk during a warm-up stopped compaction, and then all writes

- ID: tiers-3
- State: fixed
- Found by: an independent model tester of the read path and cache tiers
- Test: `warm_up_on_a_slow_disk_does_not_delay_compaction` in `crates/tierkv-tree/tests/tree/failed_warm_up.rs`

## Symptom

With an empty cache on a disk of 2 MB/s, no compaction step ran for a minute, and writes timed out.

## Cause

Warm-up loads held the memory of compaction while they waited for the disk, and steps queued behind all of them.

## Fix

Loads take at most half of that memory together. One that has waited 500 ms for the disk returns its share, but still counts against that half. The limit alone was rejected, because a large step needs the whole pool.

## Cost

On a slow disk, memory can exceed the compaction pool by half. Small nodes run fewer loads at once.
