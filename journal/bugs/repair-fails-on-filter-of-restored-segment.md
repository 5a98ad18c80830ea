# `repair --drop-damaged` always failed if a restored segment's damage filter was lost

- ID: test-damage-4
- State: fixed
- Found by: an independent model tester of the fixes to damage recovery
- Test: `restored_segment_is_served_although_its_damage_filter_is_lost` in `crates/tierkv-admin/tests/admin/failed_reads.rs`

## Symptom

The repair reported an unreadable run index, and changed nothing.

## Cause

An earlier fix made the repair restore ranges first. That removed the filter, so the check that every planned object was found failed.

## Fix

The check skips filters, which no run index lists.

## Cost

None
