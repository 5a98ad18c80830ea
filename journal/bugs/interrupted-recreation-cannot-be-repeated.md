# An interrupted repair of two lost manifests could not be repeated

- ID: 0.3/tools-4
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `interrupted_repair_of_two_lost_manifests_needs_no_further_option` in `crates/tierkv-admin/tests/admin/repeated_repairs.rs`

## Symptom

`repair --drop-damaged` was killed between its two uploads. Its repeat exited 1, and asked for `--accept-lost-writes`.

## Cause

The recreated manifest became the base, and the other object counted as a lost commit.

## Fix

An empty manifest that no owner has claimed can be followed by no write, so `--drop-damaged` suffices.

## Cost

None.
