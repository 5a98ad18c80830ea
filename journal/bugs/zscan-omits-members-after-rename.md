# `ZSCAN` omitted members if the key was replaced during the scan

- ID: 0.3/outside-3
- State: fixed
- Found by: an independent model tester
- Test: `scan_returns_every_member_if_the_seed_changes` in `crates/tierkv-format/src/collection/tests.rs`

## Symptom

Halfway through a scan, `RENAME` replaced a sorted set by an equal one. The scan returned about 1,480 of 2,000 members.

## Cause

The cursor was a member hash under the value's own seed, which the new value does not share.

## Fix

The cursor holds a tag of the seed, and a scan with another tag [gets all members at once](zscan-restarts-without-end.md). Two seeds have the same tag once in a million.

The tag takes the lower 20 bits of the 32, so a page ends at a multiple of 2^20. Putting it above the hash was rejected: during a rolling upgrade, a node of 0.3.0 would end such a scan at once. This cursor only makes it repeat some members.

## Cost

A page has at least 1/4,096 of the members, or about 100 in the largest sorted set. A replacement repeats the members that were already returned.
