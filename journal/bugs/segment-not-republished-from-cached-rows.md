# A damaged segment was not republished although the SSD held its lost rows

- ID: tiers-4
- State: fixed
- Found by: an independent model tester of the read path and cache tiers
- Test: `segment_is_republished_once_the_ssd_has_every_lost_row` in `crates/tierkv-tree/tests/tree/recovery.rs`

## Symptom

The owner served all rows of a corrupt block from its cache, and they were lost with that cache.

## Cause

Only a cache file with every row of the segment counted as complete.

## Fix

The repair counts the distinct records of the intact blocks and the SSD. If they equal the segment's record count, nothing is lost; the output is counted again. RAM is not used, because it holds a key's newest version, which need not be the segment's.

## Cost

Each attempt reads the damaged segment once more.
