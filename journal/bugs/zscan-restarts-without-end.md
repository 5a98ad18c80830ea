# `ZSCAN` does not end while its sorted set keeps being replaced

- ID: 0.3/limits-check-6
- State: open
- Found by: an independent model tester of the fix for [omitted members](zscan-omits-members-after-rename.md)
- Test: `test_known_bug_zscan_ends_although_its_set_is_replaced` in `tests/known_bugs/test_scans.py`

## Symptom

After every tenth page, a job renamed a new temporary key to the scanned one. The scan, which needs 40 pages, had not ended after 300.

## Cause

A sorted set's order follows a seed from its first key. A cursor with another seed restarts the scan, because it would otherwise omit members.

## Fix

None yet. A fixed temporary key avoids it. The omission was the worse bug, so its fix stays.
